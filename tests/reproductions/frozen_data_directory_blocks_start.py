"""While the data directory's file system is frozen, a mount neither starts nor unmounts.

Steps: put the data directory on ext4 on a loop device, write a file and unmount. Freeze that file system. Start a
mount, read the file, and send it SIGTERM.
Expected: all three succeed before the thaw.
"""
import subprocess

from harness import CLI, check_condition, is_mounted, run_reproduction, wait_until

TIMEOUT_S = 90


def run_steps(deployment):
    disk, image, mount_path = (deployment.root / name for name in ("disk", "disk.image", "b"))
    disk.mkdir()
    mount_path.mkdir()
    subprocess.run(["mkfs.ext4", "-q", image, "16M"], check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["mount", "-o", "loop", image, disk], check=True)
    deployment.start_cluster(1)
    (deployment.start_mount("a", disk / "contents") / "file").write_bytes(b"content")
    deployment.stop_mount("a")
    subprocess.run(["fsfreeze", "--freeze", disk], check=True)
    try:
        process = subprocess.Popen([CLI, "mount", "--data-directory", disk / "contents", mount_path])
        has_started = wait_until(lambda: is_mounted(mount_path), TIMEOUT_S)
        check_condition(has_started and (mount_path / "file").read_bytes() == b"content", f"started: {has_started}")
        process.terminate()
        is_unmounted = wait_until(lambda: not is_mounted(mount_path), TIMEOUT_S)
        check_condition(is_unmounted, f"unmounted: {is_unmounted}")
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", disk], check=True)
    process.wait()


run_reproduction(run_steps)
