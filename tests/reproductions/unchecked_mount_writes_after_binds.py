"""A mount that makes no check of its data directory confirms writes after `bind` of a clone that still has the token.

1. The data directory is on ext4 on a loop device. The mount starts with a retention of 1 h, so it checks every
   6 minutes. The server then restarts with a retention of 1 s, so `bind` waits for 2 s.
2. Bind the directory in use three times. Before each `bind` ends, and after it, append and fsync through the mount.
3. Clone the image, bind the clone, and append again.

Expected: the appends of step 2 succeed, that of step 3 fails with EIO, and the clone has exactly the former.
"""
import os
import subprocess

from harness import CLI, capture_result, check_condition, run_reproduction


def run_command(*arguments):
    subprocess.run(arguments, check=True, stdout=subprocess.DEVNULL)


def mount_image(path):
    path.mkdir()
    run_command("mount", "-o", "loop", path.with_suffix(".image"), path)
    return path / "contents"


def append_byte(path):
    with open(path, "ab", buffering=0) as file:
        file.write(b"x")
        os.fsync(file.fileno())


def run_scenario(deployment):
    root = deployment.root
    run_command("mkfs.ext4", "-q", root / "disk.image", "16M")
    original = mount_image(root / "disk")
    deployment.start_cluster(1, content_retention_ms=3600000)
    mount = deployment.start_mount("old", original)
    paths = [mount / f"directory-{index}/file" for index in range(8)]
    for path in paths:
        path.parent.mkdir()
    deployment.stop_servers()
    config_path = deployment.server_directories[0] / "server.toml"
    config_path.write_text(config_path.read_text().replace("3600000", "1000"))
    deployment.start_servers()
    deployment.wait_for_cluster()

    round_count = 0
    for _ in range(3):
        bind = subprocess.Popen([CLI, "data-directory", "bind", "-q", original])
        is_running = True
        while is_running:
            is_running = bind.poll() is None
            for path in paths:
                append_byte(path)
            round_count += 1
        check_condition(bind.returncode == 0, f"the bind of the directory in use exited with {bind.returncode}")

    run_command("fsfreeze", "--freeze", root / "disk")
    run_command("cp", root / "disk.image", root / "clone.image")
    run_command("fsfreeze", "--unfreeze", root / "disk")
    clone = mount_image(root / "clone")
    deployment.run_cli("data-directory", "bind", "-q", clone)
    result = capture_result(append_byte, paths[0])
    check_condition(result == "EIO", f"after the bind of the clone, an append gave {result or 'success'}")
    new_mount = deployment.start_mount("new", clone)
    contents = {capture_result((new_mount / path.relative_to(mount)).read_bytes) for path in paths}
    check_condition(contents == {b"x" * round_count}, f"the clone has {len(contents)} versions of the files")


run_reproduction(run_scenario)
