"""CLI-11: after the copy is renamed, `import --resume` exits with 0 and leaves out the owners that failed.

Steps: uid 1000 imports a tree of uid 2000 to /scratch/run.tmp, which reports EPERM. Rename the copy to /scratch/run.
Root resumes the import to that path.
Expected: the files get their owner, or the resume fails. With --control, the copy is not renamed.
"""
import os
import sys

from harness import check_condition, run_reproduction


def run_scenario(deployment):
    deployment.start_cluster()
    client = deployment.open_client()
    client.mkdir("/scratch", 0o1777)
    source = deployment.root / "source"
    source.mkdir()
    (source / "file").touch()
    for path in source, source / "file":
        os.chown(path, 2000, 2000)
    destination = "/scratch/run.tmp"
    assert deployment.run_cli("import", "-q", "--uid", 1000, source, destination, check=False).returncode == 1
    if "--control" not in sys.argv:
        client.rename(destination, destination := "/scratch/run")
    result = deployment.run_cli("import", "-q", "--resume", "--uid", 0, source, destination, check=False)
    uid = client.stat(f"{destination}/file").st_uid
    check_condition(uid == 2000 or result.returncode != 0,
                    f"the resume exits with {result.returncode}, and the file's owner is {uid}")


run_reproduction(run_scenario)
