"""CLI-11: `import --resume` exits with 0 and omits an xattr, if a user has added another one to that file.

Steps: uid 1000 imports its file with a `security.` xattr, which gives EPERM. It sets user.checksum on the copy.
Root resumes the import.
Expected: the copy has the source's xattr, or the resume reports it.
With --control, the user sets no xattr.
"""
import os
import sys

from harness import check_condition, run_reproduction


def resume_import(deployment):
    deployment.start_cluster()
    source = deployment.root / "source"
    source.mkdir()
    (source / "sample").touch()
    for path in (source, source / "sample"):
        os.chown(path, 1000, 1000)
    os.setxattr(source / "sample", "security.label", b"restricted")
    client = deployment.open_client()
    client.mkdir("/home", 0o777)
    first = deployment.run_cli("import", "-q", "--uid", 1000, "--gid", 1000, source, "/home/copy", check=False)
    assert "EPERM" in first.stdout, first.stdout
    if "--control" not in sys.argv:
        deployment.open_client(uid=1000, gid=1000).setxattr("/home/copy/sample", "user.checksum", b"d41d8cd9")
    second = deployment.run_cli("import", "-q", "--uid", 0, "--resume", source, "/home/copy", check=False)
    names = client.listxattr("/home/copy/sample")
    check_condition(second.returncode != 0 or "security.label" in names,
                    f"the resume exited with {second.returncode}, and the copy has the xattrs {names}")


run_reproduction(resume_import)
