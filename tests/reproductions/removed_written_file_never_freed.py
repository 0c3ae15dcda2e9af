"""A file that is written after its removal on another mount keeps its space after the last close.

Steps: set the retention to 1 s. For each of 20 files, mount A opens it and appends, mount B removes it, and mount A
appends again and closes it. No process uses the names again.
Expected: within 15 retentions, the contents are deleted.
--control: mount A does not append after the removal.
"""
import os
import sys
import time

from harness import check_condition, run_reproduction, wait_until

IS_CONTROL = "--control" in sys.argv
FILE_COUNT = 20
MARKER = b"log record\n"


def remove_written_files(deployment):
    deployment.start_cluster(content_retention_ms=1000)
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    for index in range(FILE_COUNT):
        descriptor = os.open(mount_a / f"log-{index}", os.O_CREAT | os.O_WRONLY | os.O_APPEND)
        os.write(descriptor, MARKER * 10000)
        os.fsync(descriptor)
        assert deployment.count_content_files(MARKER)
        os.unlink(mount_b / f"log-{index}")
        time.sleep(0.15)
        if not IS_CONTROL:
            os.write(descriptor, MARKER)
        os.close(descriptor)
    wait_until(lambda: deployment.count_content_files(MARKER) == 0, 15)
    file_count = deployment.count_content_files(MARKER)
    check_condition(file_count == 0, f"{file_count} objects remain")


run_reproduction(remove_written_files)
