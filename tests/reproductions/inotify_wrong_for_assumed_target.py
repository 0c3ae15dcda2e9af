"""A rename onto a name that the kernel has not looked up sends false inotify events, or omits true ones.

Steps: another mount creates the names. Watch a file or its directory on mount A, and rename on A. Compare with a local
directory.
Expected: the same events. --control calls stat on both names of the target on A before the rename.
"""
import os
import struct
import sys
from harness import LIBC, capture_result, compare_with_local

IS_CONTROL = "--control" in sys.argv
EVENT_NAMES = {0x4: "ATTRIB", 0x40: "MOVED_FROM", 0x80: "MOVED_TO", 0x400: "DELETE_SELF", 0x8000: "IGNORED"}


def add_watch(path):
    descriptor = LIBC.inotify_init1(os.O_NONBLOCK)
    assert LIBC.inotify_add_watch(descriptor, bytes(path), sum(EVENT_NAMES) - 0x8000) > 0
    return descriptor


def rename_and_read_events(descriptor, source, target):
    if IS_CONTROL:
        os.stat(target)
        capture_result(os.stat, target.with_name("first"))
    os.rename(source, target)
    buffer, events = capture_result(os.read, descriptor, 4096), []
    while buffer and isinstance(buffer, bytes):
        _, mask, _, name_bytes = struct.unpack_from("iIII", buffer)
        events.append(EVENT_NAMES[mask])
        buffer = buffer[16 + name_bytes:]
    return events


def rename_between_hard_links(directory_a, directory_b):
    (directory_b / "first").touch()
    os.link(directory_b / "first", directory_b / "second")
    return rename_and_read_events(add_watch(directory_a), directory_a / "first", directory_a / "second")


def replace_watched_file(directory_a, directory_b):
    (directory_b / "first").touch()
    (directory_b / "new").touch()
    descriptor = add_watch(directory_a / "first")
    os.rename(directory_b / "first", directory_b / "second")
    return rename_and_read_events(descriptor, directory_a / "new", directory_a / "second")


compare_with_local(rename_between_hard_links, replace_watched_file)
