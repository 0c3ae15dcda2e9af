"""`import --resume` undoes an acknowledged chmod 700 and chown of a directory that was completely imported.

Steps: import a tree with a directory of mode 755 without --data-directory. Its owner runs chmod 700 on it, and creates
a file in it; root gives a second such directory to another user. Add the contents with --resume --data-directory.
Expected: both directories keep their mode and owner, and another user cannot read the new file.
With --control, the new mode is 710.
"""
import os
import sys

from harness import check_condition, run_as_user, run_reproduction

MODE = 0o710 if "--control" in sys.argv else 0o700


def resume_after_chmod(deployment):
    deployment.start_cluster()
    mount_path = deployment.start_mount("a")
    source = deployment.root / "source"
    for name in ("private", "reassigned"):
        (source / name).mkdir(parents=True)
        (source / name / "old").write_bytes(b"old")
        os.chown(source / name, 1000, 1000)
    deployment.run_cli("import", "-q", "--uid", 0, source, "/imported")
    private, reassigned = mount_path / "imported/private", mount_path / "imported/reassigned"
    run_as_user(1000, os.chmod, private, MODE)
    run_as_user(1000, (private / "secret").write_bytes, b"secret")
    os.chown(reassigned, 3000, 3000)
    os.chmod(reassigned, MODE)
    run_as_user(3000, (reassigned / "new").write_bytes, b"new")
    if run_as_user(2000, (private / "secret").read_bytes) != "EACCES":
        raise RuntimeError("uid 2000 can read the file before the resume")
    result = deployment.run_cli("import", "-q", "--uid", 0, "--resume", "--data-directory", deployment.data_directory,
                                source, "/imported", check=False)
    print(f"the resume exited with {result.returncode} and printed {result.stdout!r}")
    mode = private.stat().st_mode & 0o7777
    check_condition(mode == MODE, f"the mode is {mode:o} after chmod {MODE:o}")
    check_condition(reassigned.stat().st_uid == 3000, f"the owner is {reassigned.stat().st_uid} after chown 3000")
    content = run_as_user(2000, (private / "secret").read_bytes)
    check_condition(content == "EACCES", f"a read by uid 2000 returned {content!r}")


run_reproduction(resume_after_chmod)
