"""`data-directory bind` of a copy fails if its file system is full, so no mount can delete files to free space.

Steps: write a file, stop the mount, and copy the data directory to a tmpfs. Fill that, bind the copy, and mount it.
Expected: the copy is bound and mountable, as a full directory in use is. With --control, the tmpfs is not filled.
"""
import subprocess
import sys

from harness import capture_result, check_condition, run_reproduction


def run_scenario(deployment):
    deployment.start_cluster(1, content_retention_ms=1000)
    (deployment.start_mount("a") / "file").write_bytes(b"data")
    deployment.stop_mount("a")
    disk = deployment.root / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", disk], check=True)
    subprocess.run(["cp", "-a", deployment.data_directory, disk / "contents"], check=True)
    if "--control" not in sys.argv:
        capture_result((disk / "filler").write_bytes, bytes(1 << 20))
    result = deployment.run_cli("data-directory", "bind", "-q", disk / "contents", check=False)
    check_condition(result.returncode == 0, f"bind exited with {result.returncode}: {result.stdout}")
    if result.returncode == 0:
        data = (deployment.start_mount("a", disk / "contents") / "file").read_bytes()
        check_condition(data == b"data", f"the file has {data}")


run_reproduction(run_scenario)
