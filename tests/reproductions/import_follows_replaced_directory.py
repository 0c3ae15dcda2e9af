"""`import` follows a symlink below its source, and copies files from outside it.

Steps: source/job and outside hold 4,000 files with the same names. Once the import has created the first file of
/imported/job, pause it, replace source/job with a symlink to outside, and let it continue.
Expected: no file below /imported has the contents or the size of a file in outside.
With --control, source/job is renamed and no symlink takes its name.
"""
import signal
import subprocess
import sys

from harness import CLI, MissedRaceError, capture_result, check_condition, fieldlock, run_as_user, run_reproduction

IS_CONTROL = "--control" in sys.argv
OUTSIDE_CONTENT = b"outside the source directory"


def replace_directory_during_import(deployment):
    deployment.start_cluster()
    mount_path = deployment.start_mount("a")
    source, outside = deployment.root / "source", deployment.root / "outside"
    (source / "job").mkdir(parents=True)
    outside.mkdir(mode=0o700)
    for index in range(4000):
        (source / "job" / f"f{index}").touch()
        (outside / f"f{index}").write_bytes(OUTSIDE_CONTENT)
    with deployment.open_client() as client:
        process = subprocess.Popen([CLI, "import", "-q", "--uid", "0", "--data-directory", deployment.data_directory,
                                    source, "/imported"], stderr=subprocess.DEVNULL)
        while capture_result(lambda: client.stat("/imported/job").file_count) in ("ENOENT", 0):
            pass
        process.send_signal(signal.SIGSTOP)
        if client.stat("/imported/job").file_count > 3000:
            raise MissedRaceError("the import was paused too late")
        (source / "job").rename(deployment.root / "moved")
        if not IS_CONTROL:
            (source / "job").symlink_to(outside)
        process.send_signal(signal.SIGCONT)
        exit_code = process.wait()
        names = [name for name, status in client.scandir("/imported/job", groups=fieldlock.Groups.SIZE)
                 if status.st_size]
    sample = run_as_user(2000, (mount_path / "imported/job" / names[0]).read_bytes) if names else None
    check_condition(not names, f"the import exited with {exit_code} and copied {len(names)} files from outside the "
                               f"source; uid 2000 reads {sample!r}")


run_reproduction(replace_directory_during_import)
