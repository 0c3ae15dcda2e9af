"""CLI-11: `import --resume` writes a private source file's bytes into another user's new empty file.

Steps: the source has a directory of mode 1777 with uid 1000's file of mode 600. That name is absent for a moment after
the import has listed the directory (the pause only makes this order reliable), so the import reports ENOENT and ends.
Through a mount, uid 2000 creates an empty file of that name in the copy. Root resumes the import.
Expected: uid 2000's file is reported and kept.
With --control, the import finds the name, and root removes it from the copy.
"""
import os
import signal
import subprocess
import sys

from harness import CLI, MissedRaceError, capture_result, check_condition, pause_when, run_as_user, run_reproduction

IS_CONTROL = "--control" in sys.argv


def create_empty_file(path):
    os.close(os.open(path, os.O_RDONLY | os.O_CREAT | os.O_EXCL, 0o644))


def resume_import(deployment):
    deployment.start_cluster()
    mount_path = deployment.start_mount("a")
    client = deployment.open_client()
    source = deployment.root / "source"
    source.mkdir()
    source.chmod(0o1777)
    for index in range(5000):
        (source / f"job{index}").touch()
    name = os.listdir(source)[-1]
    (source / name).write_bytes(b"private bytes of uid 1000")
    os.chown(source / name, 1000, 1000)
    os.chmod(source / name, 0o600)
    arguments = ["-q", "--data-directory", deployment.data_directory, source, "/copy"]
    process = subprocess.Popen([CLI, "import", *arguments])
    pause_when(process, lambda: isinstance(names := capture_result(client.listdir, "/copy"), list) and names)
    if len(client.listdir("/copy")) > 3000:
        raise MissedRaceError("the import was paused too late")
    if not IS_CONTROL:
        (source / name).rename(deployment.root / "moved")
    process.send_signal(signal.SIGCONT)
    process.wait()
    if IS_CONTROL:
        client.unlink(f"/copy/{name}")
    else:
        (deployment.root / "moved").rename(source / name)
    path = mount_path / "copy" / name
    assert run_as_user(2000, create_empty_file, path) is None
    print(deployment.run_cli("import", "--resume", *arguments, check=False).stdout)
    content, status = run_as_user(3000, path.read_bytes), path.stat()
    check_condition(content == b"", f"uid 3000 read {content!r} from the file of uid {status.st_uid} with mode "
                                    f"{status.st_mode & 0o7777:o}, which was empty")


run_reproduction(resume_import)
