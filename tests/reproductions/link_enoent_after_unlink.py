"""link gives ENOENT for a file that exists, after the removal of another of its names.

Steps: on one mount, a process repeats link(file, other) and unlink(other), as a dot-lock or a snapshot does. A second
process appends to the file, and a third repeats fstat. Nobody removes or renames the name `file`.
Expected: every link succeeds.
--control omits the writer.
"""
import multiprocessing
import os
import sys
import time

from harness import capture_result, check_condition, run_reproduction, start_process

IS_CONTROL = "--control" in sys.argv
DURATION_S = 10


def repeat_call(path, is_stopped, function, *arguments):
    descriptor = os.open(path, os.O_WRONLY)
    while not is_stopped.value:
        function(descriptor, *arguments)
    os.close(descriptor)


def check_links(deployment):
    deployment.start_cluster()
    mount = deployment.start_mount("a")
    path, other_path = mount / "file", mount / "other"
    path.touch()
    is_stopped = multiprocessing.RawValue("b", False)
    waiters = [start_process(repeat_call, path, is_stopped, os.fstat)]
    if not IS_CONTROL:
        waiters.append(start_process(repeat_call, path, is_stopped, os.write, b"x"))
    deadline = time.monotonic() + DURATION_S
    link_count = 0
    while not (error_name := capture_result(os.link, path, other_path)) and time.monotonic() < deadline:
        os.unlink(other_path)
        link_count += 1
    is_stopped.value = True
    for wait in waiters:
        wait()
    check_condition(not error_name, f"after {link_count} links, link returned {error_name or 0}")


run_reproduction(check_links)
