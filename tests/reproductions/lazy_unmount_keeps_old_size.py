"""A mount that has no path to an open file cannot lower the kernel's size, up to which reads are padded with zeros.

Steps: open a file on mount A. Then A is unmounted lazily, or A lacks CAP_DAC_READ_SEARCH and the file's name there is
removed. Mount B truncates the file by a second name. Lock the file on A, and read the kernel's size without a request.
Expected: it is the new size.
"""
import ctypes
import fcntl
import os
import struct
import subprocess

from harness import LIBC, check_condition, run_reproduction

AT_EMPTY_PATH, AT_STATX_DONT_SYNC, STATX_SIZE, STATX_SIZE_OFFSET = 0x1000, 0x4000, 0x200, 40


def check_size(path_a, path_b, remove_path):
    path_b.write_bytes(b"x" * 20000)
    os.link(path_b, path_b.with_name(path_a.name))
    with open(path_a, "rb") as file:
        remove_path(path_a)
        os.truncate(path_b, 5000)
        fcntl.flock(file, fcntl.LOCK_SH)
        status = ctypes.create_string_buffer(256)
        assert LIBC.statx(file.fileno(), b"", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, status) == 0
    size, = struct.unpack_from("Q", status, STATX_SIZE_OFFSET)
    check_condition(size == 5000, f"after {remove_path.__name__}, the kernel's size is {size}")


def unmount_lazily(path):
    subprocess.run(["umount", "--lazy", path.parent], check=True)


def run_scenario(deployment):
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    deployment.drop_search_capability()
    check_size(mount_a / "link1", mount_b / "file1", unmount_lazily)
    check_size(deployment.start_mount("unprivileged") / "link2", mount_b / "file2", os.unlink)


run_reproduction(run_scenario)
