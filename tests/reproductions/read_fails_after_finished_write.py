"""After a finished write of 1 MiB and one truncation elsewhere, a read of existing bytes fails with EIO.

Steps: a process on mount A overwrites 1 MiB of a 3 MiB file, and calls fsync. Mount B then truncates the file to
2 MiB + 100 bytes. After that has returned, one process on A calls fstat, and another reads 10 bytes at 2 MiB.
No write or truncation is in progress, and there is no fault.
This is repeated on a mount that lacks CAP_SYS_PTRACE, and so cannot read the writer's stack.
Expected: the read returns the 10 bytes.
--control writes 512 KiB instead.
"""
import os
import sys
import time

import harness
from harness import capture_result, check_condition, measure_duration_s, run_reproduction, start_process

MIB = 1 << 20
WRITE_SIZE = MIB // 2 if "--control" in sys.argv else MIB
ROUND_COUNT = 10


def check_reads(mount_a, mount_b):
    results = []
    for name in (f"{mount_a.name}-{index}" for index in range(ROUND_COUNT)):
        (mount_b / name).write_bytes(b"b" * 3 * MIB)
        writer, reader = os.open(mount_a / name, os.O_WRONLY), os.open(mount_a / name, os.O_RDONLY)
        assert os.write(writer, b"a" * WRITE_SIZE) == WRITE_SIZE
        os.fsync(writer)
        os.truncate(mount_b / name, 2 * MIB + 100)
        wait_for_stat = start_process(measure_duration_s, os.fstat, reader)
        time.sleep(0.02)
        results.append(start_process(capture_result, os.pread, reader, 10, 2 * MIB)())
        print(f"pread returned {results[-1]}, and fstat took {wait_for_stat():.2f} s")
        os.close(writer)
        os.close(reader)
    failure_count = sum(result != b"b" * 10 for result in results)
    check_condition(failure_count == 0, f"{mount_a.name}: {failure_count} of {ROUND_COUNT} reads failed")


def run_scenario(deployment):
    deployment.start_cluster()
    mount_b = deployment.start_mount("b")
    check_reads(deployment.start_mount("a"), mount_b)
    wrapper_path = deployment.root / "fieldlock"
    wrapper_path.write_text(f'#!/bin/sh\nexec setpriv --bounding-set -sys_ptrace {harness.CLI} "$@"\n')
    wrapper_path.chmod(0o755)
    harness.CLI = wrapper_path
    check_reads(deployment.start_mount("isolated"), mount_b)


run_reproduction(run_scenario)
