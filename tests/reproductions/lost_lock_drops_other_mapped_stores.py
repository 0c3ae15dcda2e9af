"""While an idle process keeps a lost file lock, its mount drops the mapped stores of the file's valid lock holders.

Steps: on mount A, an idle process holds a shared flock through a read-only descriptor. Pause A for longer than the lock
lease. Afterwards another process on A opens and maps the file. Three times, it takes an exclusive flock, stores a
record and unlocks. Mount B then reads the file under a lock. After the last store, a third process on A reads the file,
and the writer closes it.
Expected: only the owner of the lost lock gets EIO, and B reads each record. --control ends
the idle process after the pause.
"""
import fcntl
import mmap
import os
import signal
import subprocess
import sys
import time
from harness import capture_result, check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv
IDLE_PROGRAM = "import fcntl, sys; f = open(sys.argv[1]); fcntl.flock(f, fcntl.LOCK_SH); print(flush=True); input()"


def read_under_lock(path):
    with open(path, "rb") as file:
        fcntl.flock(file, fcntl.LOCK_SH)
        return file.read()


def run_steps(deployment):
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    (mount_b / "file").write_bytes(b"........")
    idle_process = subprocess.Popen([sys.executable, "-c", IDLE_PROGRAM, mount_a / "file"], stdin=subprocess.PIPE,
                                    stdout=subprocess.PIPE)
    idle_process.stdout.readline()
    deployment.mount_processes["a"].send_signal(signal.SIGSTOP)
    time.sleep(12)
    # An election prolongs the lock, so only a conflicting one proves that it has ended.
    with open(mount_b / "file", "rb") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
    deployment.mount_processes["a"].send_signal(signal.SIGCONT)
    if IS_CONTROL:
        idle_process.kill()
        idle_process.wait()
    time.sleep(2)
    descriptor = os.open(mount_a / "file", os.O_RDWR)
    mapping = mmap.mmap(descriptor, 8)
    for record in (b"record 1", b"record 2", b"record 3"):
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        mapping[:] = record
        result = capture_result(fcntl.flock, descriptor, fcntl.LOCK_UN)
        content = read_under_lock(mount_b / "file")
        check_condition(content == record, f"stored {record}, the unlock returned {result}, and B reads {content}")
    print("a reader on A got", capture_result((mount_a / "file").read_bytes))
    print("the writer's munmap and close returned", capture_result(mapping.close), capture_result(os.close, descriptor))


run_reproduction(run_steps)
