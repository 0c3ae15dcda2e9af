"""A mount that was cut off during the bind of a copy resumes on the original, and damages files of the copy.

Steps: cut mount B off from the servers. Copy the data directory and bind the copy, which exits with 0. Mount A on the
copy writes a new file and appends to a log, each with fsync. Repair the network. B rewrites the file and appends too.
Expected: B's calls fail, as they do after the bind of a restored cluster. A can read both files and append.
--control repairs the network before the bind.
"""
import os
import subprocess
import sys

from harness import capture_result, check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv
MOUNT_GID = 4242
RULES = f"""table ip fault {{
    chain marking {{ type filter hook output priority 0; meta skgid {MOUNT_GID} ct mark set 1; }}
    chain output {{ type filter hook output priority 1; }}
}}"""


def run_nft(script):
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def write_file(path, mode, content):
    with open(path, mode, buffering=0) as file:
        file.write(content)
        os.fsync(file.fileno())


def run_steps(deployment):
    run_nft(RULES)
    deployment.start_cluster()
    os.setgid(MOUNT_GID)
    mount_b = deployment.start_mount("b")
    os.setgid(0)
    write_file(mount_b / "log", "ab", b"first\n")
    run_nft("add rule ip fault output ct mark 1 meta l4proto tcp tcp flags & rst == 0 reject with tcp reset")
    copy_directory = deployment.root / "contents-copy"
    subprocess.run(["cp", "-a", deployment.data_directory, copy_directory], check=True)
    if IS_CONTROL:
        run_nft("flush chain ip fault output")
    print(deployment.run_cli("data-directory", "bind", copy_directory).stdout)
    mount_a = deployment.start_mount("a", copy_directory)
    write_file(mount_a / "result", "wb", b"from A")

    run_nft("flush chain ip fault output")
    append_error = capture_result(write_file, mount_b / "log", "ab", b"second\n")
    rewrite_error = capture_result(write_file, mount_b / "new", "wb", b"from B")
    print(f"on B, the append gives {append_error or 'success'}, and the new file {rewrite_error or 'success'}")
    content = capture_result((mount_a / "log").read_bytes)
    check_condition(content == b"first\n" + (b"" if append_error else b"second\n"), f"A's read of log gives {content}")
    error_name = capture_result(write_file, mount_a / "log", "ab", b"third\n")
    check_condition(error_name is None, f"A's append to log gives {error_name or 'success'}")
    if not rewrite_error:
        content = capture_result((mount_a / "new").read_bytes)
        check_condition(content == b"from B", f"A's read of B's fsynced file gives {content}")
    # The truncation precedes the first access to the data directory.
    rewrite_error = capture_result(write_file, mount_b / "result", "wb", b"from B")
    content = capture_result((mount_a / "result").read_bytes)
    check_condition(rewrite_error and content == b"from A",
                    f"B's rewrite gives {rewrite_error}; A then reads {content}")


run_reproduction(run_steps)
