"""After a chown on another mount has returned, a mount with a local writer enforces the old owner.

Steps: a process on A overwrites a file of mode 0600 in a loop. Root on B alternates its owner between uids 1000 and
1001. After each chown has returned, uid 1000 calls access and open on A. No chown overlaps those calls.
Expected: the calls succeed exactly when uid 1000 owns the file. With --control, the writer is idle.
"""
import collections
import multiprocessing
import os
import sys
import time

from harness import capture_result, check_condition, run_reproduction, start_process

DURATION_S = 15


def overwrite_file(path):
    descriptor = os.open(path, os.O_WRONLY)
    while True:
        time.sleep(1) if "--control" in sys.argv else os.pwrite(descriptor, b"x", 0)


def serve_checks(path, connection):
    os.setgroups([])
    os.setgid(1000)
    os.setuid(1000)
    while connection.recv():
        connection.send({"access": os.access(path, os.R_OK),
                         "open": capture_result(lambda: os.close(os.open(path, os.O_RDONLY))) is None}
                        if connection.recv() else
                        {"open": capture_result(lambda: os.close(os.open(path, os.O_RDONLY))) is None})


def alternate_owners(deployment):
    deployment.start_cluster()
    path_a, path_b = deployment.start_mount("a") / "file", deployment.start_mount("b") / "file"
    path_b.touch(0o600)
    for _ in range(2):
        start_process(overwrite_file, path_a)
    connection, checker_connection = multiprocessing.Pipe()
    start_process(serve_checks, path_a, checker_connection)
    wrong_counts, chown_count, deadline = collections.Counter(), 0, time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        uid = 1000 + chown_count % 2
        os.chown(path_b, uid, 0)
        connection.send(True)
        connection.send(chown_count % 4 < 2)
        chown_count += 1
        for name, is_permitted in connection.recv().items():
            if is_permitted != (uid == 1000):
                wrong_counts[f"{name} {'permitted the old' if is_permitted else 'denied the new'} owner"] += 1
    check_condition(not wrong_counts, f"after {chown_count} chowns: {dict(wrong_counts)}")


run_reproduction(alternate_owners)
