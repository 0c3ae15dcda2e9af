"""A file that is written after its removal on another mount keeps its space and descriptors after the last close.

Steps: set the retention to 1 s. For each of 20 files, mount A opens it and appends, mount B removes it, and mount A
appends again and closes it. No process uses the names again.
Expected: within 15 retentions, the contents are deleted, and mount A has closed its descriptors of them.
--control: mount A does not append after the removal.
"""
import os
import re
import sys
import time
from pathlib import Path

from harness import capture_result, check_condition, run_reproduction, wait_until

IS_CONTROL = "--control" in sys.argv
FILE_COUNT = 20
MARKER = b"log record\n"


def count_content_descriptors(deployment):
    links = Path(f"/proc/{deployment.mount_processes['a'].pid}/fd").iterdir()
    # The mount also opens a bucket itself for a moment, to sync it after a deletion.
    pattern = re.compile(rf"{re.escape(str(deployment.data_directory))}/\d+/.+")
    return sum(pattern.match(capture_result(os.readlink, link)) is not None for link in links)


def remove_written_files(deployment):
    deployment.start_cluster(content_retention_ms=1000)
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    for index in range(FILE_COUNT):
        descriptor = os.open(mount_a / f"log-{index}", os.O_CREAT | os.O_WRONLY | os.O_APPEND)
        os.write(descriptor, MARKER * 1000)
        os.fsync(descriptor)
        os.unlink(mount_b / f"log-{index}")
        time.sleep(0.15)
        if not IS_CONTROL:
            os.write(descriptor, MARKER)
        os.close(descriptor)
    wait_until(lambda: deployment.count_content_files(MARKER) + count_content_descriptors(deployment) == 0, 15)
    file_count, descriptor_count = deployment.count_content_files(MARKER), count_content_descriptors(deployment)
    check_condition(file_count == 0, f"{file_count} of {FILE_COUNT} content files remain")
    check_condition(descriptor_count == 0, f"mount A holds {descriptor_count} descriptors of contents")


run_reproduction(remove_written_files)
