"""A mount that was paused beyond the retention loses a removed file that it has open.

Steps: set content_retention_ms to 2,000. On mount A, (1) create a file with O_RDWR, write it, and close a duplicate of
the descriptor, which publishes it; (2) open an empty file that mount B then writes and closes; (3) create and write a
file. Pause A. Remove the files on B, and wait 6 s. Resume A, and read the descriptors.
Expected: those whose write lease A holds have their bytes. The other has them too, or gives ESTALE.
--control pauses A for 0.5 s only.
"""
import os
import signal
import sys
import time

from harness import capture_result, check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv
CONTENT = b"intermediate result\n"


def run_steps(deployment):
    deployment.start_cluster(content_retention_ms=2000)
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    (mount_b / "written_elsewhere").write_bytes(b"")
    descriptors = {"written_elsewhere": os.open(mount_a / "written_elsewhere", os.O_RDONLY)}
    (mount_b / "written_elsewhere").write_bytes(CONTENT)
    for name in ("published", "unpublished"):
        descriptors[name] = os.open(mount_a / name, os.O_RDWR | os.O_CREAT)
        os.write(descriptors[name], CONTENT)
        if name == "published":
            os.close(os.dup(descriptors[name]))
    deployment.mount_processes["a"].send_signal(signal.SIGSTOP)
    if IS_CONTROL:
        time.sleep(0.5)
        deployment.mount_processes["a"].send_signal(signal.SIGCONT)
    with deployment.open_client() as client:
        for name in descriptors:
            client.unlink(f"/{name}")
    time.sleep(6)
    deployment.mount_processes["a"].send_signal(signal.SIGCONT)
    for name, descriptor in descriptors.items():
        content = capture_result(os.pread, descriptor, 100, 0)
        may_be_erased = name == "written_elsewhere" and not IS_CONTROL
        check_condition(content == CONTENT or (may_be_erased and content == "ESTALE"), f"{name}: A read {content}")


run_reproduction(run_steps)
