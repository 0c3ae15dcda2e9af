"""A process that holds no lock gets EDEADLK, because of an OFD lock on another file that it has closed.

Steps: a process takes a shared OFD lock on file a. On another mount, a second process locks file b and waits for a.
Another descriptor of the first mount appends to a. A library client stats a, and is paused. The first process closes
its locked descriptor, opens b, and waits for an OFD lock on it.
Expected, as on Linux: both waits succeed. The paused client only delays the release of a, by one lease.
With --control, the client is not paused.
"""
import fcntl
import multiprocessing
import os
import signal
import struct
import sys

from harness import capture_result, check_condition, run_reproduction, start_process, wait_until


def lock_description(descriptor, lock_type):
    fcntl.fcntl(descriptor, fcntl.F_OFD_SETLKW, struct.pack("hhqqi4x", lock_type, os.SEEK_SET, 0, 0, 0))


def lock_b_and_a(directory, start_event):
    start_event.wait()
    with open(directory / "b", "r+") as file_b, open(directory / "a", "r+") as file_a:
        fcntl.lockf(file_b, fcntl.LOCK_EX)
        return capture_result(fcntl.lockf, file_a, fcntl.LOCK_EX)


def cache_size(deployment, start_event, sender):
    with deployment.open_client() as client:
        client.stat("/b")
        start_event.wait()
        client.stat("/a")
        sender.send(os.getpid())
        signal.pause()


def lock_after_close(deployment):
    deployment.start_cluster()
    first_mount, second_mount = deployment.start_mount("first"), deployment.start_mount("second")
    (first_mount / "a").write_bytes(b"record\n")
    (first_mount / "b").touch()
    lock_event, stat_event = multiprocessing.Event(), multiprocessing.Event()
    receiver, sender = multiprocessing.Pipe(False)
    wait_for_locker = start_process(lock_b_and_a, second_mount, lock_event)
    start_process(cache_size, deployment, stat_event, sender)
    os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})  # The kernel reuses a struct file on the same core.
    appender = os.open(first_mount / "a", os.O_WRONLY | os.O_APPEND)
    descriptor = os.open(first_mount / "a", os.O_RDONLY)
    lock_description(descriptor, fcntl.F_RDLCK)
    lock_event.set()
    assert wait_until(lambda: "1 awaited" in deployment.run_cli("locks", "/a").stdout, 120)
    os.write(appender, b"record\n")
    stat_event.set()
    reader_pid = receiver.recv()
    if "--control" not in sys.argv:
        os.kill(reader_pid, signal.SIGSTOP)
    os.close(descriptor)
    descriptor = os.open(first_mount / "b", os.O_RDWR)
    result = capture_result(lock_description, descriptor, fcntl.F_WRLCK)
    check_condition(result is None, f"the process without locks got {result or 'its lock'}")
    result = wait_for_locker()
    check_condition(result is None, f"the other process got {result or 'its lock'}")


run_reproduction(lock_after_close)
