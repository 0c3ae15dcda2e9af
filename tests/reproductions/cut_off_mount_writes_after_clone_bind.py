"""A mount that was cut off during the bind of a clone that still has the token writes to the original.

Steps: cut mount B off from the servers. Clone the data directory's image, and bind the clone. Repair the network, and
write and sync a new file on B. Read it on mount A, which uses the clone.
Expected: B's write fails, or A reads it.
"""
import os
import subprocess

from harness import capture_result, check_condition, run_reproduction

MOUNT_GID = 4242
RULES = f"""table ip fault {{
    chain marking {{ type filter hook output priority 0; meta skgid {MOUNT_GID} ct mark set 1; }}
    chain output {{ type filter hook output priority 1; }}
}}"""


def run_command(*arguments):
    subprocess.run(arguments, check=True, stdout=subprocess.DEVNULL)


def mount_image(path):
    path.mkdir()
    run_command("mount", "-o", "loop", path.with_suffix(".image"), path)
    return path / "contents"


def write_file(path):
    with open(path, "wb", buffering=0) as file:
        file.write(b"from B")
        os.fsync(file.fileno())


def run_steps(deployment):
    root = deployment.root
    run_command("nft", RULES)
    run_command("mkfs.ext4", "-q", root / "disk.image", "16M")
    original = mount_image(root / "disk")
    deployment.start_cluster(1)
    os.setgid(MOUNT_GID)
    mount_b = deployment.start_mount("b", original)
    os.setgid(0)
    run_command("nft", "add rule ip fault output ct mark 1 meta l4proto tcp tcp flags & rst == 0 reject with tcp reset")
    run_command("fsfreeze", "--freeze", root / "disk")
    run_command("cp", root / "disk.image", root / "clone.image")
    run_command("fsfreeze", "--unfreeze", root / "disk")
    clone = mount_image(root / "clone")
    deployment.run_cli("data-directory", "bind", "-q", clone)
    mount_a = deployment.start_mount("a", clone)
    run_command("nft", "flush chain ip fault output")
    error_name = capture_result(write_file, mount_b / "file")
    content = capture_result((mount_a / "file").read_bytes)
    check_condition(error_name or content == b"from B", f"B's write gives {error_name or 'success'}; A reads {content}")


run_reproduction(run_steps)
