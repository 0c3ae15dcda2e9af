"""An unreadable sector in the store's MANIFEST stops the server at every start, instead of starting a rebuild.

Steps: start 3 servers, create files, and stop server 2. Start it under strace, which fails each read of its current
MANIFEST file with EIO, as a bad sector does. (A rebuilt store's MANIFEST has another number after the earlier restart.)
Expected: the server moves its files to data/damaged-*, rebuilds and is `up`, as it does for a table or a journal
segment. With --control, the reads of a journal segment fail instead.
"""
import subprocess
import sys
import time
from harness import PREFIX, check_condition, create_probe_files, run_reproduction, wait_until


def fail_reads(deployment):
    deployment.start_cluster()
    with deployment.open_client() as client:
        create_probe_files(client)
    time.sleep(11)
    deployment.stop_servers(2)
    deployment.start_servers(2)
    deployment.wait_for_cluster()
    deployment.stop_servers(2)
    directory = deployment.server_directories[2]
    path = max((directory / "data").glob("journal/*.segment" if "--control" in sys.argv else "store/MANIFEST-*"))
    log_path = deployment.root / "traced.log"
    with open(log_path, "wb") as log_file:
        process = subprocess.Popen(
            ["strace", "-f", "-o", "/dev/null", "-P", path, "-e", "trace=read,pread64", "-e",
             "inject=read,pread64:error=EIO", PREFIX / "bin/fieldlockd", "--config", directory / "server.toml"],
            stderr=log_file)
    if not wait_until(lambda: process.poll() is not None or "info: up" in log_path.read_text(), 40):
        raise RuntimeError(f"server 2 neither exited nor is up after 40 s: {log_path.read_text()[-1500:]}")
    print(log_path.read_text().replace(str(directory), "server-2")[-900:])
    check_condition(process.poll() is None, f"with EIO from {path.name}, the exit code of server 2 is {process.poll()}")


run_reproduction(fail_reads)
