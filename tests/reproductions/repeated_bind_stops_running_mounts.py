"""A repetition of an interrupted `data-directory bind` makes the mounts of that same directory fail all writes.

1. Start a mount. The retention is 1 h, so that the mount makes no check during the script. The data directory is on
   ext4 without birth times, where the second `bind` can restore the first fingerprint.
2. Bind the directory in use, and kill the command in its final wait.
3. Repeat the `bind`, as the manual says. Pause it after its first change of the directory, and append again.
4. Let it record its result, and append once more.

Expected: all appends succeed, because "mounts that run on the directory which is being bound ... continue".
With --control, step 2 has no `bind`.
"""
import os
import signal
import subprocess
import sys

from harness import CLI, capture_result, check_condition, pause_when, run_reproduction, wait_until


def append_byte(path):
    with open(path, "ab", buffering=0) as file:
        file.write(b"x")
        os.fsync(file.fileno())


def read_version(directory):
    """Returns the inode number of the identity, and the names of the tokens."""
    return (directory / "identity.toml").stat().st_ino, set(os.listdir(directory / "tokens"))


def start_paused_bind(directory):
    version = read_version(directory)
    bind = subprocess.Popen([CLI, "data-directory", "bind", "-q", directory])
    pause_when(bind, lambda: read_version(directory) != version)
    return bind


def is_recorded(deployment):
    return deployment.run_cli("scrub", "--data-directory", deployment.data_directory, check=False).returncode == 0


def kill_in_final_wait(deployment, bind):
    bind.send_signal(signal.SIGCONT)
    if not wait_until(lambda: is_recorded(deployment), 120):
        raise RuntimeError("bind did not record the directory within 120 s")
    bind.kill()
    bind.wait()


def run_scenario(deployment):
    deployment.start_cluster(1, content_retention_ms=3600000)
    image, disk = deployment.root / "disk.image", deployment.root / "disk"
    disk.mkdir()
    subprocess.run(["mkfs.ext4", "-q", "-I", "128", image, "16M"], check=True, capture_output=True)
    subprocess.run(["mount", "-o", "loop", image, disk], check=True)
    directory = deployment.data_directory = disk / "contents"
    mount = deployment.start_mount("a")
    append_byte(mount / "file")
    # This file system has timestamps of 1 s, so the identity must be older than the binds.
    os.utime(directory / "identity.toml", (1, 1))
    deployment.stop_mount("a")
    mount = deployment.start_mount("a")
    initial_inode = read_version(directory)[0]
    if "--control" not in sys.argv:
        # The open file keeps its inode number for the second bind.
        with open(directory / "identity.toml", "rb"):
            kill_in_final_wait(deployment, start_paused_bind(directory))
    bind = start_paused_bind(directory)
    print("identity.toml has inode", read_version(directory)[0], "and had", initial_inode)
    results = [capture_result(append_byte, mount / "file")]
    kill_in_final_wait(deployment, bind)
    results.append(capture_result(append_byte, mount / "file"))
    check_condition(results == [None, None], f"the appends during and after the last bind gave {results}")


run_reproduction(run_scenario)
