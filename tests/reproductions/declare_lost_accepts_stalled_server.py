"""`declare-lost` accepts a server that status knows to be running, and its changes are discarded.

1. Start 3 servers. Kill server 0. Create 64 files, which servers 1 and 2 store.
2. Server 2 stalls (SIGSTOP). Server 1 loses its disk, the only disk that is lost. Start servers 0 and 1.
3. Run `cluster declare-lost 2`. Resume server 2.

Expected: the command is refused, or all 64 files exist afterwards.
With --control, the command is left out.
"""
import shutil
import signal
import sys
import time

from harness import check_condition, count_successes, run_reproduction


def declare_stalled_server(deployment):
    deployment.start_cluster()
    deployment.stop_servers(0, signal_number=signal.SIGKILL)
    paths = [f"/f{index}" for index in range(64)]
    with deployment.open_client() as client:
        assert count_successes(client.create_many(paths)) == 64
    deployment.server_processes[2].send_signal(signal.SIGSTOP)
    deployment.stop_servers(1, signal_number=signal.SIGKILL)
    shutil.rmtree(deployment.server_directories[1] / "data")
    deployment.start_servers(0, 1)
    time.sleep(4)
    print(deployment.run_cli("cluster", "status", check=False).stdout)
    if "--control" not in sys.argv:
        result = deployment.run_cli("cluster", "declare-lost", 2, check=False)
        print(f"declare-lost exited with {result.returncode}: {result.stdout.strip()}")
    deployment.server_processes[2].send_signal(signal.SIGCONT)
    deployment.wait_for_cluster()
    with deployment.open_client() as client:
        missing_count = sum(isinstance(result, FileNotFoundError) for result in client.stat_many(paths))
    check_condition(not missing_count, f"{missing_count} of 64 acknowledged files give ENOENT")


run_reproduction(declare_stalled_server)
