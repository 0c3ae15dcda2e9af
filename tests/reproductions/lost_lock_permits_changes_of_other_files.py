"""A process that has lost a file lock still changes the other files that the lock protects.

Steps: a process on mount A locks a file. A is paused until a process on B has taken that lock. The first process then
stores into its mapping of that file, and removes, creates and writes other files. It releases its lock, and tries
again. A process without locks changes such files on A too.
Expected: its calls fail with EIO and change nothing until the release. The other process is not affected.
"""
import fcntl
import mmap
import os
import signal
from pathlib import Path

from harness import Deployment, capture_result, check_condition, run_reproduction, start_process


def change_files(directory: Path, descriptor: int) -> list[object]:
    return [capture_result(os.unlink, directory / "journal"), capture_result(os.mkdir, directory / "directory"),
            capture_result(os.write, descriptor, b"late"), capture_result(os.truncate, directory / "data", 2)]


def run_steps(deployment: Deployment) -> None:
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    for name in ("fenced", "other"):
        (mount_b / name).mkdir()
        (mount_b / name / "journal").touch()
        (mount_b / name / "data").write_bytes(b"original")
    (mount_b / "lock").write_bytes(b"original")
    lock = os.open(mount_a / "lock", os.O_RDWR)
    next_lock = os.open(mount_b / "lock", os.O_RDONLY)
    descriptors = {name: os.open(mount_a / name / "data", os.O_WRONLY) for name in ("fenced", "other")}
    fcntl.flock(lock, fcntl.LOCK_EX)
    mapping = mmap.mmap(lock, 0)
    assert mapping[:] == b"original"
    deployment.mount_processes["a"].send_signal(signal.SIGSTOP)
    os.waitpid(deployment.mount_processes["a"].pid, os.WUNTRACED)
    fcntl.flock(next_lock, fcntl.LOCK_EX)
    fcntl.flock(next_lock, fcntl.LOCK_UN)
    deployment.mount_processes["a"].send_signal(signal.SIGCONT)

    mapping[:4] = b"late"
    outcome = capture_result(mapping.flush), (mount_b / "lock").read_bytes()
    check_condition(outcome == ("EIO", b"original"), f"after a store into the locked file, msync and B gave {outcome}")
    results = change_files(mount_a / "fenced", descriptors["fenced"])
    state = sorted(os.listdir(mount_b / "fenced")), (mount_b / "fenced/data").read_bytes()
    check_condition(results == ["EIO"] * 4 and state == (["data", "journal"], b"original"),
                    f"after the loss, the calls gave {results} and left {state}")

    def change_files_without_lock() -> list[object]:
        # A child that keeps the descriptor shares the lost lock.
        mapping.close()
        capture_result(os.close, lock)
        return change_files(mount_a / "other", descriptors["other"])

    results = start_process(change_files_without_lock)()
    check_condition(results == [None, None, 4, None], f"the calls of another process gave {results}")
    capture_result(fcntl.flock, lock, fcntl.LOCK_UN)
    results = change_files(mount_a / "fenced", descriptors["fenced"])
    check_condition(results == [None, None, 4, None], f"after the unlock, the calls gave {results}")


run_reproduction(run_steps)
