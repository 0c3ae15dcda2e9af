"""CLI-11, CLI-12: one source file with over 1 MiB of xattrs keeps a whole import closed, after every resume.

Steps: the source is on a tmpfs. One file has 17 xattrs of 64 KiB. Import the tree, and resume twice.
Expected: the file is reported, and the directories get the source's owner and mode, so their users can enter them.
With --control, the file has 15 xattrs.
"""
import os
import subprocess
import sys

from harness import capture_result, check_condition, run_reproduction

XATTR_COUNT = 15 if "--control" in sys.argv else 17


def import_tree(deployment):
    deployment.start_cluster()
    source = deployment.root / "source"
    source.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=755", "tmpfs", source], check=True)
    (source / "run").mkdir()
    (source / "run/annotated").touch()
    (source / "other").touch()
    for index in range(XATTR_COUNT):
        os.setxattr(source / "run/annotated", f"trusted.{index}", bytes(65536))
    for options in ([], ["--resume"], ["--resume"]):
        result = deployment.run_cli("import", "-q", "--uid", 0, *options, source, "/copy", check=False)
        print(f"exit code {result.returncode}: {result.stdout}")
    with deployment.open_client(uid=1000, gid=1000) as client:
        mode, names = client.stat("/copy").st_mode & 0o7777, capture_result(client.listdir, "/copy")
    check_condition(mode == 0o755, f"after two resumes /copy has mode {mode:o}, and uid 1000's listing is {names}")


run_reproduction(import_tree)
