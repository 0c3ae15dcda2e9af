"""A failed write truncates another mount's bytes, if fcntl has set O_DIRECT and the mount cannot trace the caller.

Steps: run mount A without CAP_SYS_PTRACE. Open a file of 4 KiB on A, and set O_DIRECT with fcntl. On mount B,
append 4 KiB. On A, write 64 KiB from an unreadable buffer. Then, with another descriptor, call fstat and ftruncate.
Expected: the write fails and changes nothing. An ftruncate to the same size sets the mtime, and one to 0 applies.
"""
import ctypes
import fcntl
import os
import subprocess

from harness import CLI, LIBC, check_condition, is_mounted, run_reproduction, wait_until


def run_steps(deployment):
    deployment.start_cluster()
    path_b, mount_a = deployment.start_mount("b") / "file", deployment.root / "a"
    mount_a.mkdir()
    subprocess.Popen(["setpriv", "--bounding-set", "-sys_ptrace", CLI, "mount", *deployment.get_content_options(),
                      mount_a])
    assert wait_until(lambda: is_mounted(mount_a), 60)
    path_b.write_bytes(b"a" * 4096)
    descriptor = os.open(mount_a / "file", os.O_WRONLY)
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT)
    with open(path_b, "ab") as file:
        file.write(b"b" * 4096)
    assert LIBC.pwrite(descriptor, None, ctypes.c_size_t(65536), ctypes.c_long(0)) == -1
    size = len(path_b.read_bytes())
    check_condition(size == 8192, f"the file has {size} of 8192 bytes")

    os.utime(path_b, (1, 1))
    with open(mount_a / "file", "r+b") as file:
        os.ftruncate(file.fileno(), os.fstat(file.fileno()).st_size)
        mtime_s = os.fstat(file.fileno()).st_mtime
        os.ftruncate(file.fileno(), 0)
    size = os.stat(path_b).st_size
    check_condition(mtime_s > 1 and size == 0, f"the calls of ftruncate set the mtime {mtime_s} and the size {size}")


run_reproduction(run_steps)
