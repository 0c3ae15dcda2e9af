"""A server that missed a revocation forwards the holder's new mutations to peers that know of it.

1. Start 3 servers, and issue a compute-node certificate. In its client.toml, only server 2 has a working address.
2. Pause server 2, and revoke the certificate. The command returns, and names server 2 as silent.
3. One second later, open 16 new sessions with that certificate. Each creates a file in /, whose leader is server 0.
4. Resume server 2. Repeat all steps 4 times.

Expected: no file is created, because server 2 enforces the revocation "as soon as it hears from its peers", and it
cannot complete a create without them. With --control, server 2 is paused only after the revocation.
"""
import re
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BASE_PORT, capture_result, check_condition, fieldlock, run_reproduction

SESSION_COUNT = 16


def run_revocations(deployment):
    deployment.start_cluster()
    directory_option = ("--directory", deployment.cluster_directory)
    server = deployment.server_processes[2]
    admin = deployment.open_client()
    admin.chmod("/", 0o777)
    acknowledged_counts = []
    for round_index in range(4):
        config_path = deployment.root / f"node{round_index}.toml"
        serial = deployment.run_cli("certificate", "issue", *directory_option, "--role", "compute-node",
                                    "--name", "node", "--output", config_path).stdout.split()[2]
        unused_port = BASE_PORT + 9
        config_path.write_text(re.sub(rf':({BASE_PORT}|{BASE_PORT + 3})"', f':{unused_port}"', config_path.read_text()))
        if "--control" not in sys.argv:
            server.send_signal(signal.SIGSTOP)
        deployment.run_cli("certificate", "revoke", *directory_option, serial)
        server.send_signal(signal.SIGSTOP)
        time.sleep(1)

        def create_file(index):
            with fieldlock.Client(str(config_path), uid=1000, gid=1000, timeout=2) as client:
                return capture_result(client.create, f"/{round_index}-{index}")

        with ThreadPoolExecutor(SESSION_COUNT) as pool:
            results = pool.map(create_file, range(SESSION_COUNT))
            time.sleep(0.3)
            server.send_signal(signal.SIGCONT)
            acknowledged_counts.append(sum(isinstance(result, int) for result in results))
        deployment.wait_for_cluster()
    file_count = len(admin.listdir("/"))
    check_condition(file_count == 0,
                    f"revoked certificates created {file_count} files; acknowledged in each round: "
                    f"{acknowledged_counts}")


run_reproduction(run_revocations)
