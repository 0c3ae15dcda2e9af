"""A write with O_SYNC fails with EAGAIN, which means that nothing happened, and is applied nevertheless.

Steps: mount with --timeout-ms 2000. Write 128 MiB to a log without a sync, so that the next sync takes a moment. Append
a record with O_SYNC, and kill the servers as soon as the content file has grown. Start the servers, close the log, and
read its size on another mount. Do up to 5 rounds. TMPDIR must be on a disk.
Expected: no write fails with EAGAIN. After ETIMEDOUT the log may have the record.
--control leaves out O_SYNC.
"""
import os
import signal
import sys
import threading
import time

from harness import capture_result, check_condition, failed_checks, get_inode, run_reproduction, wait_until

IS_CONTROL = "--control" in sys.argv
PREFIX_BYTES = 128 << 20
RECORD = b"record\n"


def kill_servers_after_growth(deployment, content_path):
    deadline = time.monotonic() + 2
    while content_path.stat().st_size == PREFIX_BYTES and time.monotonic() < deadline:
        time.sleep(0.001)
    deployment.stop_servers(signal_number=signal.SIGKILL)


def run_steps(deployment):
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a", timeout_ms=2000), deployment.start_mount("b")
    for index in range(5):
        (mount_a / f"log{index}").write_bytes(b"x" * PREFIX_BYTES)
        descriptor = os.open(mount_a / f"log{index}", os.O_WRONLY | os.O_APPEND | (0 if IS_CONTROL else os.O_SYNC))
        (content_path,) = deployment.data_directory.glob(f"*/{get_inode(os.fstat(descriptor))}")
        thread = threading.Thread(target=kill_servers_after_growth, args=(deployment, content_path))
        thread.start()
        result = capture_result(os.write, descriptor, RECORD)
        thread.join()
        deployment.start_servers()
        assert wait_until(deployment.is_serving, 30)
        assert wait_until(lambda: capture_result(os.fsync, descriptor) is None, 30)
        os.close(descriptor)
        appended_bytes = os.stat(mount_b / f"log{index}").st_size - PREFIX_BYTES
        check_condition(result != "EAGAIN",
                        f"the write returned {result}, and the log has {appended_bytes} bytes of the record")
        if failed_checks:
            break
        time.sleep(2)


run_reproduction(run_steps)
