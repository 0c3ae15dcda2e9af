"""`import --resume` exits with 0 and leaves out the owners and xattrs that the first run failed to set.

Steps, owners: import another user's files without --uid 0, which reports EPERM. Resume with --uid 0, as the manual
says.
Steps, xattrs: put each server's data on a tmpfs of 512 MiB, and import 100 directories of files with large xattrs until
the servers give ENOSPC. Enlarge the disks, and resume.
Expected: a resume that exits with 0 leaves the source's owners, modes and xattrs.
With --control, the first import has --uid 0, and the disks are large from the start.
"""
import os
import subprocess
import sys

from harness import capture_result, check_condition, run_reproduction, wait_until

IS_CONTROL = "--control" in sys.argv


def check_owners(deployment, client):
    source = deployment.root / "owners"
    (source / "project").mkdir(parents=True)
    (source / "project/tool").write_bytes(b"tool")
    for path, mode in ((source / "project", 0o2770), (source / "project/tool", 0o2750)):
        os.chown(path, 2000, 2000)
        os.chmod(path, mode)
    client.mkdir("/staging", 0o777)
    first = deployment.run_cli("import", "-q", "--uid", 0 if IS_CONTROL else 1000, "--gid", 1000, source,
                               "/staging/owners", check=False)
    second = deployment.run_cli("import", "-q", "--uid", 0, "--resume", source, "/staging/owners", check=False)
    status = client.stat("/staging/owners/project/tool")
    actual = f"{status.st_uid}:{status.st_gid} {status.st_mode & 0o7777:o}"
    check_condition(second.returncode != 0 or actual == "2000:2000 2750",
                    f"owners: exit codes {first.returncode} and {second.returncode}; the file is {actual}, "
                    "and the source 2000:2000 2750")


def resize_disks(deployment, size):
    for directory in deployment.server_directories:
        subprocess.run(["mount", "-o", f"remount,size={size}", directory / "data"], check=True)


def check_xattrs(deployment, client):
    source = deployment.root / "xattrs"
    relative_paths = []
    for directory_index in range(100):
        (source / f"d{directory_index}").mkdir(parents=True)
        relative_paths.append(f"d{directory_index}")
        for file_index in range(450):
            relative_paths.append(f"d{directory_index}/f{file_index}")
            (source / relative_paths[-1]).touch()
    for relative_path in relative_paths:
        os.setxattr(source / relative_path, "user.provenance", os.urandom(3500))
    first = deployment.run_cli("import", "-q", "--uid", 0, source, "/xattrs", check=False)
    if not IS_CONTROL and "ENOSPC" not in first.stdout and "space" not in first.stdout:
        raise RuntimeError(f"the first import met no ENOSPC: {first.stdout[:200]!r}")
    resize_disks(deployment, "3g")
    for index in range(64):
        wait_until(lambda: capture_result(client.mkdir, f"/probe-{index}") != "ENOSPC", 20)
    second = deployment.run_cli("import", "-q", "--uid", 0, "--resume", source, "/xattrs", check=False)
    statuses = client.stat_many([f"/xattrs/{relative_path}" for relative_path in relative_paths])
    missing_count = sum(isinstance(status, OSError) or status.xattr_count == 0 for status in statuses)
    check_condition(second.returncode != 0 or missing_count == 0,
                    f"xattrs: exit codes {first.returncode} and {second.returncode}; {missing_count} of "
                    f"{len(relative_paths)} entries lack their xattr")


def resume_after_failures(deployment):
    deployment.initialize_cluster(1)
    for directory in deployment.server_directories:
        (directory / "data").mkdir(exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={'3g' if IS_CONTROL else '512m'},mode=0700", "tmpfs",
                        directory / "data"], check=True)
    deployment.start_servers()
    deployment.wait_for_cluster()
    with deployment.open_client() as client:
        check_owners(deployment, client)
        check_xattrs(deployment, client)


run_reproduction(resume_after_failures)
