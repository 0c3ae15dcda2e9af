"""Without room to compact, the store of an idle server gains tables without limit.

1. Start 3 servers; the data/ of server 0 is on a tmpfs. Store 130 MiB of xattrs, and close the only session.
2. Another program fills that disk until 60 MiB is available, which is too little for a compaction of the store.
3. Count the tables of server 0, every 30 s for 6 minutes without any call.

Expected: the count stays bounded. With --control, the disk is not filled, and a compaction merges the tables.
"""
import os
import shutil
import subprocess
import sys
import time

from harness import capture_result, check_condition, run_reproduction

AVAILABLE_BYTES = 60 << 20


def observe_idle_server(deployment):
    deployment.initialize_cluster()
    data_path = deployment.server_directories[0] / "data"
    data_path.mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=900m,mode=0700", "tmpfs", data_path], check=True)
    deployment.start_servers()
    deployment.wait_for_cluster()
    with deployment.open_client() as client:
        for index in range(32):
            parent = client.mkdir(f"/d{index}")
            for name in range(70):
                client.setxattr(client.create((parent, str(name))), "user.value", os.urandom(60000))
    time.sleep(25)
    for index in range(0 if "--control" in sys.argv else 8):  # The server releases its reserve in steps.
        if (excess_bytes := shutil.disk_usage(data_path).free - AVAILABLE_BYTES) > 0:
            with open(data_path / f"other-program-{index}", "wb") as file:
                capture_result(os.posix_fallocate, file.fileno(), 0, excess_bytes)
        time.sleep(2)
    table_counts = []
    for _ in range(12):
        table_counts.append(len(list((data_path / "store").glob("*.sst"))))
        print(f"{table_counts[-1]} tables, {shutil.disk_usage(data_path).free >> 10} KiB available")
        time.sleep(30)
    is_growing = table_counts == sorted(table_counts) and table_counts[-1] >= table_counts[0] + 10
    check_condition(not is_growing, f"tables of the idle server, every 30 s: {table_counts}")


run_reproduction(observe_idle_server)
