"""A disk that another program fills aborts the server in an assertion of RocksDB's info log.

Steps: put the data of one server on a tmpfs of 256 MiB. A client overwrites xattrs. Another program fills the disk,
keeps it full for 2.5 s and then frees it, up to 30 times.
Expected: the server never exits. With --control, the other program leaves 100 MiB available.
"""
import itertools
import os
import shutil
import subprocess
import sys
import threading
import time
from harness import capture_result, check_condition, run_reproduction


def overwrite_xattrs(client, inodes):
    for inode in itertools.cycle(inodes):
        if capture_result(client.setxattr, inode, "user.value", os.urandom(65536)):
            time.sleep(0.02)


def fill_disk(path, duration_s):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    min_free_bytes = 100 << 20 if "--control" in sys.argv else 0
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        if (byte_count := shutil.disk_usage(path).free - min_free_bytes) > 0:
            capture_result(os.posix_fallocate, descriptor, os.fstat(descriptor).st_size, min(byte_count, 16 << 20))
        else:
            time.sleep(0.002)
    os.close(descriptor)
    path.unlink()


def fill_repeatedly(deployment):
    deployment.initialize_cluster(1, checkpoint_mib=4)
    data_path = deployment.server_directories[0] / "data"
    data_path.mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m,mode=0700", "tmpfs", data_path], check=True)
    deployment.start_servers()
    deployment.wait_for_cluster()
    client = deployment.open_client(timeout=1)
    inodes = [client.with_timeout(10).create(f"/{index}") for index in range(400)]
    for index in range(4):
        threading.Thread(target=overwrite_xattrs, args=(client, inodes[index::4]), daemon=True).start()
    for round_count in range(1, 31):
        time.sleep(1.5)
        fill_disk(data_path / "other-program", 2.5)
        if deployment.list_server_exits():
            break
    print("the end of store/LOG:", *(data_path / "store/LOG").read_text().splitlines()[-2:], sep="\n")
    print("size of store/LOG:", (data_path / "store/LOG").stat().st_size)
    exit_messages = deployment.list_server_exits()
    check_condition(not exit_messages, f"after {round_count} rounds, the server exited with {exit_messages}"
                    if exit_messages else f"the server runs after {round_count} rounds")


run_reproduction(fill_repeatedly)
