"""CLI-11: `import --resume` undoes an acknowledged chmod 600 or 700 of an entry whose chown had failed.

Steps: uid 1000 imports its own tree, whose group it is no member of, so each chown gives EPERM. It runs chmod 600 on
one file and chmod 700 on one directory of the copy. It adds the contents with --resume --data-directory.
Expected: both keep their modes, and uid 2000 can read neither file.
With --control, the source has the user's own group, so the first import reports nothing.
"""
import os
import sys

from harness import check_condition, run_as_user, run_reproduction

SOURCE_GID = 1000 if "--control" in sys.argv else 5000


def resume_after_chmod(deployment):
    deployment.start_cluster()
    mount_path = deployment.start_mount("a")
    source = deployment.root / "source"
    (source / "private").mkdir(parents=True)
    (source / "patients.csv").write_bytes(b"patients")
    for path in (source, *source.iterdir()):
        os.chown(path, 1000, SOURCE_GID)
    deployment.open_client().mkdir("/home", 0o777)
    arguments = ["-q", "--uid", 1000, "--gid", 1000, source, "/home/copy"]
    print(deployment.run_cli("import", *arguments, check=False).stdout)
    file_path, directory = mount_path / "home/copy/patients.csv", mount_path / "home/copy/private"
    assert run_as_user(1000, os.chmod, file_path, 0o600) is None
    assert run_as_user(1000, os.chmod, directory, 0o700) is None
    assert run_as_user(1000, (directory / "secret").write_bytes, b"secret") == 6
    assert run_as_user(2000, (directory / "secret").read_bytes) == "EACCES"
    print(deployment.run_cli("import", "--resume", "--data-directory", deployment.data_directory, *arguments,
                             check=False).stdout)
    for path, expected_mode, read_path in ((file_path, 0o600, file_path), (directory, 0o700, directory / "secret")):
        mode, content = path.stat().st_mode & 0o7777, run_as_user(2000, read_path.read_bytes)
        check_condition((mode, content) == (expected_mode, "EACCES"),
                        f"{path.name} has mode {mode:o} after chmod {expected_mode:o}, and uid 2000 read {content!r}")


run_reproduction(resume_after_chmod)
