"""While the data directory's file system is frozen, no mount starts, and an idle mount does not exit.

Steps: put the data directory on ext4 on a loop device, start mount A and write a file. Freeze that file system, as for
a snapshot. Start mount B and read the file. Wait for the token's lifetime, and send SIGTERM to A.
Expected, as with 0.3.0: B starts and reads the file, and A exits, because neither needs to write.
With --control, the file system is not frozen.
"""
import subprocess
import sys
import time

from harness import CLI, check_condition, is_mounted, run_reproduction, wait_until


def run_steps(deployment):
    disk, image = deployment.root / "disk", deployment.root / "disk.image"
    disk.mkdir()
    subprocess.run(["mkfs.ext4", "-q", image, "16M"], check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["mount", "-o", "loop", image, disk], check=True)
    deployment.start_cluster(1, content_retention_ms=2000)
    (deployment.start_mount("a", disk / "contents") / "file").write_bytes(b"content")
    mount_b = deployment.root / "b"
    mount_b.mkdir()
    if "--control" not in sys.argv:
        subprocess.run(["fsfreeze", "--freeze", disk], check=True)
    try:
        subprocess.Popen([CLI, "mount", "--timeout-ms", "2000", "--data-directory", disk / "contents", mount_b])
        has_started = wait_until(lambda: is_mounted(mount_b), 15)
        check_condition(has_started and (mount_b / "file").read_bytes() == b"content",
                        f"B {'started' if has_started else 'did not start'} within 15 s")
        time.sleep(6)
        process = deployment.mount_processes["a"]
        process.terminate()
        has_exited = wait_until(lambda: process.poll() is not None, 15)
        check_condition(has_exited, f"A {'exited' if has_exited else 'did not exit'} within 15 s of SIGTERM")
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", disk], stderr=subprocess.DEVNULL)


run_reproduction(run_steps)
