"""Each open of an unchanged file drops its cached pages, also those that another process has mapped.

Steps: write a file of 64 MiB on A. On B, map it and read every page. Another process on B opens and closes it.
Expected: at least 90% of the pages stay resident, by mincore.
--control: no other process opens the file.
"""
import ctypes
import mmap
import os
import sys

from harness import LIBC, Deployment, check_condition, run_reproduction, start_process

FILE_SIZE = 64 << 20
PAGE_COUNT = FILE_SIZE // mmap.PAGESIZE


def count_resident_pages(mapping: mmap.mmap) -> int:
    flags = (ctypes.c_ubyte * PAGE_COUNT)()
    if LIBC.mincore(ctypes.byref(ctypes.c_char.from_buffer(mapping)), ctypes.c_size_t(FILE_SIZE), flags):
        raise OSError(ctypes.get_errno(), "mincore failed")
    return sum(flag & 1 for flag in flags)


def open_mapped_file(deployment: Deployment) -> None:
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    (mount_a / "reference").write_bytes(os.urandom(FILE_SIZE))
    with open(mount_b / "reference", "rb") as file:
        mapping = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY)
    sum(mapping[::mmap.PAGESIZE])
    print(f"resident pages before the open: {count_resident_pages(mapping)}")
    if "--control" not in sys.argv:
        start_process(lambda: os.close(os.open(mount_b / "reference", os.O_RDONLY)))()
    resident_count = count_resident_pages(mapping)
    check_condition(resident_count >= 0.9 * PAGE_COUNT, f"{resident_count} of {PAGE_COUNT} pages are resident")


run_reproduction(open_mapped_file)
