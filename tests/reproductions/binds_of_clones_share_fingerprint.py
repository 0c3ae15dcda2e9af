"""Without birth times, `bind` of a clone gives it the same fingerprint as `bind` has given the original.

1. The data directory is on ext4 with inodes of 128 bytes, which have no birth time, as on most NFS clients.
2. Clone the image. Bind the original, and start a mount on it that makes no check during the script.
3. Bind the clone, and append and fsync through that mount.

Expected: the append fails with EIO. With --control, the inodes have 256 bytes.
"""
import os
import subprocess
import sys

from harness import capture_result, check_condition, run_reproduction


def run_command(*arguments):
    subprocess.run(arguments, check=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def mount_image(path):
    path.mkdir()
    run_command("mount", "-o", "loop", path.with_suffix(".image"), path)
    return path / "contents"


def append_byte(path):
    with open(path, "ab", buffering=0) as file:
        file.write(b"x")
        os.fsync(file.fileno())


def change_retention(deployment, previous_ms, retention_ms):
    deployment.stop_servers()
    config_path = deployment.server_directories[0] / "server.toml"
    config_path.write_text(config_path.read_text().replace(f"content_retention_ms = {previous_ms}",
                                                           f"content_retention_ms = {retention_ms}"))
    deployment.start_servers()
    deployment.wait_for_cluster()


def run_scenario(deployment):
    root = deployment.root
    run_command("mkfs.ext4", "-q", "-I", "256" if "--control" in sys.argv else "128", root / "disk.image", "16M")
    original = mount_image(root / "disk")
    deployment.start_cluster(1, content_retention_ms=1000)
    append_byte(deployment.start_mount("old", original) / "file")
    deployment.stop_mount("old")
    run_command("fsfreeze", "--freeze", root / "disk")
    run_command("cp", root / "disk.image", root / "clone.image")
    run_command("fsfreeze", "--unfreeze", root / "disk")
    deployment.run_cli("data-directory", "bind", "-q", original)
    change_retention(deployment, 1000, 3600000)
    path = deployment.start_mount("old", original) / "file"
    change_retention(deployment, 3600000, 1000)
    clone = mount_image(root / "clone")
    deployment.run_cli("data-directory", "bind", "-q", clone)
    print("the inodes of identity.toml are", [(copy / "identity.toml").stat().st_ino for copy in (original, clone)])
    result = capture_result(append_byte, path)
    data = capture_result((deployment.start_mount("new", clone) / "file").read_bytes)
    check_condition(result == "EIO", f"an append on the original gave {result or 'success'}; the clone reads {data}")


run_reproduction(run_scenario)
