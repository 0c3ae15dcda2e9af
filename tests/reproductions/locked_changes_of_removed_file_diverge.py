"""Two mounts that change a removed file under file locks do not see each other's changes.

Steps: both mounts open a file that is new, written, truncated, emptied or sparse, and one removes it. In a random
order, each takes an flock or a POSIX lock, reads the size and all bytes, and appends, overwrites, truncates,
allocates or stores into a mapping.
Expected: each read is that of a local file system.
"""
import fcntl
import mmap
import os
import random
import zlib

from harness import compare_with_local


def store_into_mapping(descriptor, offset, data):
    size = os.fstat(descriptor).st_size
    if size:
        with mmap.mmap(descriptor, size) as mapping:
            mapping[offset % size] = data[0]


def append_bytes(descriptor, _offset, data):
    os.pwritev(descriptor, [data], 0, os.RWF_APPEND)


CHANGES = (append_bytes, append_bytes,
           lambda descriptor, offset, data: os.pwrite(descriptor, data, offset),
           lambda descriptor, offset, data: os.ftruncate(descriptor, offset),
           lambda descriptor, offset, data: os.ftruncate(descriptor, 0),
           lambda descriptor, offset, data: os.posix_fallocate(descriptor, offset, len(data)))


def run_changes(directories, initial_bytes, size, seed):
    """Returns a checksum of all reads."""
    generator = random.Random(seed)
    paths = [directory / f"file-{seed}" for directory in directories]
    descriptors = [os.open(path, os.O_RDWR | os.O_CREAT) for path in paths]
    os.write(descriptors[0], initial_bytes)
    if size is not None:
        os.ftruncate(descriptors[0], size)
    generator.choice(paths).unlink()
    # mmap closes a duplicate of the descriptor, which would release a POSIX lock.
    set_lock, changes = (fcntl.lockf, CHANGES) if seed % 2 else (fcntl.flock, (*CHANGES, store_into_mapping))
    checksum = 0
    for _ in range(40):
        descriptor = generator.choice(descriptors)
        set_lock(descriptor, fcntl.LOCK_EX)
        for _ in range(generator.randrange(3)):
            generator.choice(changes)(descriptor, generator.randrange(10000),
                                      generator.randbytes(generator.randrange(1, 3000)))
        observation = os.fstat(descriptor).st_size, os.pread(descriptor, 1 << 20, 0)
        checksum = zlib.crc32(repr(observation).encode(), checksum)
        set_lock(descriptor, fcntl.LOCK_UN)
    for descriptor in descriptors:
        os.close(descriptor)
    return checksum


def make_scenario(name, initial_bytes, size=None):
    def run_seeds(*directories):
        return [run_changes(directories, initial_bytes, size, seed) for seed in range(4)]

    run_seeds.__name__ = name
    return run_seeds


compare_with_local(make_scenario("new", b""), make_scenario("written", b"x" * 5000),
                   make_scenario("truncated", b"x" * 5000, 100), make_scenario("emptied", b"x" * 5000, 0),
                   make_scenario("sparse", b"x" * 100, 9000))
