"""Makes the same random lock calls on a local file and on one file through several mounts, and compares the results.

Usage: compare_locks.py LOCAL_DIRECTORY MOUNT_POINT...
"""
import collections
import errno
import fcntl
import multiprocessing
import os
import random
import struct
import sys

PROCESS_COUNT = 4
SLOT_COUNT = 3
STEP_COUNT = 1500
FLOCK_LAYOUT = struct.Struct("hhqqi4x")


def run_call(path, descriptors, name, slot, *arguments):
    descriptor = descriptors[slot]
    if name in ("reopen", "dup"):
        new_descriptor = os.open(path, *arguments) if name == "reopen" else os.dup(descriptors[slot - 1])
        descriptors[slot] = new_descriptor
        return os.close(descriptor)
    if name == "flock":
        return fcntl.flock(descriptor, arguments[0] | fcntl.LOCK_NB)
    lock_type, start, length = arguments
    reply = fcntl.fcntl(descriptor, getattr(fcntl, name), FLOCK_LAYOUT.pack(lock_type, os.SEEK_SET, start, length, 0))
    return FLOCK_LAYOUT.unpack(reply) if "GET" in name else None


def serve_calls(connection, paths):
    """Each call runs on both files, so a lock has the same pid in both."""
    descriptors = {path: [os.open(path, os.O_RDWR | os.O_CREAT) for _ in range(SLOT_COUNT)] for path in paths}
    while True:
        call = connection.recv()
        results = []
        for path in paths:
            try:
                results.append(run_call(path, descriptors[path], *call))
            except OSError as error:
                results.append(errno.errorcode[error.errno])
        connection.send(results)


def start_process(index):
    local_directory, *mount_points = sys.argv[1:]
    paths = [f"{local_directory}/locked", f"{mount_points[index % len(mount_points)]}/locked"]
    connection, child_connection = multiprocessing.Pipe()
    process = multiprocessing.Process(target=serve_calls, args=(child_connection, paths), daemon=True)
    process.start()
    return process, connection


def draw_call(generator):
    weights = {"reopen": 3, "dup": 0.3, "flock": 5, "F_SETLK": 8, "F_OFD_SETLK": 6, "F_GETLK": 4, "F_OFD_GETLK": 3}
    name, = generator.choices(list(weights), weights.values())
    slot = generator.randrange(SLOT_COUNT)
    if name in ("reopen", "dup"):
        return name, slot, generator.choice([os.O_RDWR, os.O_RDWR, os.O_RDONLY, os.O_WRONLY])
    if name == "flock":
        return name, slot, generator.choice([fcntl.LOCK_SH, fcntl.LOCK_EX, fcntl.LOCK_UN, fcntl.LOCK_UN])
    lock_types = [fcntl.F_RDLCK, fcntl.F_WRLCK] + ([] if "GET" in name else [fcntl.F_UNLCK])
    start = generator.randrange(40) + generator.choice([0] * 9 + [2**63 - 40])
    return name, slot, generator.choice(lock_types), start, generator.randrange(-2, 9)


def is_equivalent(call, expected, actual):
    if not (isinstance(expected, tuple) and isinstance(actual, tuple)):
        return expected == actual
    lock_type, _, start, length, pid = expected
    *_, query_start, query_length = call
    first, end = sorted((query_start, query_start + query_length if query_length else 2**63))
    if lock_type == fcntl.F_WRLCK and start <= first and (length == 0 or end <= start + length):
        # No other lock can conflict. FUSE cannot report the pid -1 of an open file description.
        return actual[:4] == expected[:4] and pid in (-1, actual[4])
    # F_GETLK may report any of several conflicting locks.
    return (lock_type == fcntl.F_UNLCK) == (actual[0] == fcntl.F_UNLCK)


def main():
    generator = random.Random(int(os.environ.get("SEED", 1)))
    processes = [start_process(index) for index in range(PROCESS_COUNT)]
    outcome_counts = collections.Counter()
    for step in range(STEP_COUNT):
        index = generator.randrange(PROCESS_COUNT)
        process, connection = processes[index]
        if generator.random() < 0.01:
            process.kill()
            process.join()
            processes[index] = start_process(index)
            continue
        call = draw_call(generator)
        connection.send(call)
        expected, actual = connection.recv()
        assert is_equivalent(call, expected, actual), f"step {step}, process {index}: {call}: {expected} != {actual}"
        outcome_counts[call[0], expected[0] if isinstance(expected, tuple) else expected] += 1
    required_outcomes = [(name, result) for name in ("flock", "F_SETLK", "F_OFD_SETLK") for result in (None, "EAGAIN")]
    required_outcomes += [("F_GETLK", lock_type) for lock_type in (fcntl.F_RDLCK, fcntl.F_WRLCK, fcntl.F_UNLCK)]
    assert all(outcome_counts[outcome] >= 10 for outcome in required_outcomes), outcome_counts


if __name__ == "__main__":
    main()
