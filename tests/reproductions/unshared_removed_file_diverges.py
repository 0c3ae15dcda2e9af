"""Two mounts that append to a removed file miss each other's records, without a lock or without a removal record.

Steps: mounts A and B have an empty file open, and A removes it. Each appends a record, and then reads the file. In one
case they take no lock. In the other they take an flock for each call, but mknod has created the file.
Expected: both read both records. With --control, they take locks, and an open for writing creates the file.
"""
import fcntl
import os
import sys

from harness import compare_with_local


def append_records(directories, create_file, lock_operation):
    def run_call(descriptor, function, *arguments):
        fcntl.flock(descriptor, lock_operation)
        result = function(descriptor, *arguments)
        fcntl.flock(descriptor, fcntl.LOCK_UN)
        return result

    if "--control" in sys.argv:
        create_file, lock_operation = create_for_writing, fcntl.LOCK_EX
    create_file(directories[0] / "file")
    descriptors = [os.open(directory / "file", os.O_RDWR | os.O_APPEND) for directory in directories]
    (directories[0] / "file").unlink()
    for descriptor, record in zip(descriptors, (b"a", b"b")):
        run_call(descriptor, os.write, record)
    return [run_call(descriptor, os.pread, 10, 0) for descriptor in descriptors]


def create_for_writing(path):
    path.write_bytes(b"")


def append_without_lock(*directories):
    return append_records(directories, create_for_writing, fcntl.LOCK_UN)


def append_without_record(*directories):
    return append_records(directories, os.mknod, fcntl.LOCK_EX)


compare_with_local(append_without_lock, append_without_record)
