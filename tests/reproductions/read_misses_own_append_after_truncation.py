"""After a truncation on another mount, a read returns the truncated bytes instead of the caller's own append.

1. On mount a, a process has a log open twice, with O_APPEND and with O_RDONLY, and has read it.
2. Mount b truncates the log to 0, as logrotate's copytruncate does.
3. The process appends a record, which lands at offset 0, and reads offset 0.

Expected: the read returns the record, because its write has returned on the same mount.
With --control, mount a truncates the log.
"""
import os
import sys

from harness import check_condition, run_reproduction

RECORD = b"new record\n"
ROUND_COUNT = 30


def run_scenario(deployment):
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    truncating_mount = mount_a if "--control" in sys.argv else mount_b
    wrong_results = []
    for index in range(ROUND_COUNT):
        name = f"log-{index}"
        (mount_a / name).write_bytes(b"old record\n" * 1000)
        writer = os.open(mount_a / name, os.O_WRONLY | os.O_APPEND)
        reader = os.open(mount_a / name, os.O_RDONLY)
        os.read(reader, 1 << 20)
        os.truncate(truncating_mount / name, 0)
        os.write(writer, RECORD)
        result = os.pread(reader, len(RECORD), 0)
        if result != RECORD:
            wrong_results.append(result)
        os.close(writer)
        os.close(reader)
        if (mount_b / name).read_bytes() != RECORD:
            raise RuntimeError(f"{name} does not consist of the appended record")
    check_condition(not wrong_results,
                    f"{len(wrong_results)} of {ROUND_COUNT} reads missed the append: {sorted(set(wrong_results))}")


run_reproduction(run_scenario)
