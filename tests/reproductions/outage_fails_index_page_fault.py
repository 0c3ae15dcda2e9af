"""During an outage, a page fault of SQLite's index or database times out, and kills its process.

Steps: on a mount with a timeout of 1 s, a process locks byte 128 of jobs.db-shm, maps that file and writes it. Pause
all servers for 5 s. After 1 s of that, while the mount waits to publish the write, the process reads an uncached page.
Then the same with SQLite's lock of jobs.db.
Expected: it reads the page's byte. --control omits the pause.
"""
import signal
import subprocess
import sys
import time

from harness import check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv
PROGRAM = """
import contextlib, fcntl, mmap, os, sys
while True:  # On a loaded host, a call can time out.
    with contextlib.suppress(OSError), contextlib.ExitStack() as cleanup:
        descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
        cleanup.callback(os.close, descriptor)  # After a lost lock, each lockf fails until a close.
        fcntl.lockf(descriptor, fcntl.LOCK_EX, int(sys.argv[2]), int(sys.argv[3]))
        os.pwrite(descriptor, b"x" * 32768, 0)
        mapping = mmap.mmap(descriptor, 32768)
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
        cleanup.pop_all()
        break
print(flush=True)
input()
print(chr(mapping[0]))
"""


def signal_servers(deployment, signal_number):
    for process in deployment.server_processes.values():
        process.send_signal(signal_number)


def check_page_fault(deployment, path, lock_length, lock_offset):
    process = subprocess.Popen([sys.executable, "-c", PROGRAM, path, str(lock_length), str(lock_offset)],
                               stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    process.stdout.readline()
    if not IS_CONTROL:
        signal_servers(deployment, signal.SIGSTOP)
    time.sleep(1)
    print(file=process.stdin, flush=True)
    time.sleep(4)
    signal_servers(deployment, signal.SIGCONT)
    output = process.communicate()[0].strip()
    check_condition(output == "x", f"{path.name}: the process read {output!r}, and exited with {process.returncode}")


def run_steps(deployment):
    deployment.start_cluster()
    mount_path = deployment.start_mount("a", timeout_ms=1000)
    check_page_fault(deployment, mount_path / "jobs.db-shm", 1, 128)
    check_page_fault(deployment, mount_path / "jobs.db", 510, 0x40000002)


run_reproduction(run_steps)
