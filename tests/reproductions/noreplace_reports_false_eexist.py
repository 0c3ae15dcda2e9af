"""RENAME_NOREPLACE gives EEXIST, although its source and its target never existed together.

Steps: a library client repeats: create "source", unlink it, create "target", unlink it. A process on a mount keeps
renaming source to target with RENAME_NOREPLACE. The client skips a step that this rename has made impossible.
Expected: no rename gives EEXIST. That follows on a mount by root, and then on one for one user.
"""
import collections
import ctypes
import errno
import multiprocessing
import time

from harness import LIBC, capture_result, check_condition, run_reproduction, start_process

AT_FDCWD, RENAME_NOREPLACE = -100, 1
DURATION_S = 5


def change_names(deployment, is_stopped):
    with deployment.open_client() as client:
        while not is_stopped.value:
            for path in ("/source", "/target"):
                capture_result(client.create, path)
                capture_result(client.unlink, path)


def check_renames(deployment, mount_point):
    is_stopped = multiprocessing.RawValue("b", False)
    wait_for_changes = start_process(change_names, deployment, is_stopped)
    counts, deadline = collections.Counter(), time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        result = LIBC.renameat2(AT_FDCWD, bytes(mount_point / "source"), AT_FDCWD, bytes(mount_point / "target"),
                                RENAME_NOREPLACE)
        counts[errno.errorcode[ctypes.get_errno()] if result else "ok"] += 1
    is_stopped.value = True
    wait_for_changes()
    check_condition(set(counts) <= {"ok", "ENOENT"}, f"the renames on {mount_point.name} gave {dict(counts)}")


def check_mounts(deployment):
    deployment.start_cluster()
    deployment.run_cli("chmod", "777", "/")
    check_renames(deployment, deployment.start_mount("root"))
    deployment.use_single_user_certificate(1000)
    check_renames(deployment, deployment.start_mount("user"))


run_reproduction(check_mounts)
