"""A writeback beside a write that extends the file within a dirty page replaces the write's bytes with zeros.

Steps: a thread stores into a mapping of a file of 100 bytes, and another adds 100 bytes with pwrite. The mount is
paused after the kernel has copied those into the page, and before it reads the request. A close, or a call of
sync_file_range, then writes the page back. To find that moment, the write's buffer maps a file of a paused mount.
Some kernels since Linux 6.17 zero the page beyond its size there.
Then the same calls run freely. All steps are repeated on a mount that may not trace its callers.
Expected: a write that succeeds is in the file, on both mounts, and so is each store. Only the second mount fails a
write, and only beside a writeback. --control omits the stores.
"""
import ctypes
import mmap
import multiprocessing
import os
import signal
import sys
import threading
import time
from pathlib import Path

from harness import LIBC, MissedRaceError, capture_result, check_condition, run_reproduction, start_process, wait_until

IS_CONTROL = "--control" in sys.argv
RECORD = b"r" * 100
SYNC_FILE_RANGE_WRITE = 2
PR_CAPBSET_DROP, CAP_SYS_PTRACE = 24, 19
RACE_DURATION_S = float(os.environ.get("RACE_DURATION_S", "1"))


def start_writeback(descriptor):
    LIBC.sync_file_range(descriptor, ctypes.c_long(0), ctypes.c_long(0), SYNC_FILE_RANGE_WRITE)


def close_duplicate(descriptor):
    os.close(os.dup(descriptor))


def start_thread(is_waiting, function, *arguments):
    thread = threading.Thread(target=function, args=arguments)
    thread.start()
    wait_for_stack(thread, is_waiting)
    return thread


def wait_for_stack(thread, is_waiting):
    stack_path = Path(f"/proc/self/task/{thread.native_id}/stack")
    if not wait_until(lambda: not thread.is_alive() or is_waiting(capture_result(stack_path.read_text)), 60):
        raise MissedRaceError(f"a thread waits in an unexpected function: {capture_result(stack_path.read_text)}")


def pause_process(process):
    process.send_signal(signal.SIGSTOP)
    os.waitpid(process.pid, os.WUNTRACED)


def check_paused_write(deployment, mount, write_back):
    name = f"{mount}-{write_back.__name__}"
    path, source_path = deployment.root / mount / name, deployment.root / "other" / f"{name}.source"
    source_path.write_bytes(RECORD)
    path.write_bytes(b"h" * 100)
    descriptor = os.open(path, os.O_RDWR)
    source = mmap.mmap(os.open(source_path, os.O_RDONLY), 100, prot=mmap.PROT_READ)
    mapping = ctypes.c_char.from_buffer(mmap.mmap(descriptor, 100))
    processes = deployment.mount_processes
    results = []
    pause_process(processes["other"])
    writer = start_thread(lambda stack: "fault" in stack,
                          lambda: results.append(capture_result(os.pwrite, descriptor, source, 100)))
    mapping.value = b"h" if IS_CONTROL else b"s"
    pause_process(processes[mount])
    processes["other"].send_signal(signal.SIGCONT)
    wait_for_stack(writer, lambda stack: "fuse_perform_write" in stack and "fault" not in stack)
    threads = [writer] if IS_CONTROL else [
        writer, start_thread(lambda stack: "fuse" in stack or "folio" in stack, write_back, descriptor)]
    processes[mount].send_signal(signal.SIGCONT)
    for thread in threads:
        thread.join()
    if mount == "restricted" and results[0] == "EIO":
        results.append(os.pwrite(descriptor, RECORD, 100))
    os.fsync(descriptor)
    contents = [os.pread(descriptor, 4096, 0), source_path.with_name(name).read_bytes()]
    check_condition(results[-1] == 100 and contents == [(b"h" if IS_CONTROL else b"s") + b"h" * 99 + RECORD] * 2,
                    f"{name}: pwrite gave {results}, and the mounts read {[data.count(0) for data in contents]} zeros")


def check_intended_zeros(deployment, mount):
    """Without a concurrent writeback, zeros are written and stored like any other bytes."""
    path = deployment.root / mount / f"{mount}-zeros"
    path.write_bytes(b"h" * 8)
    expected = bytearray(b"h" * 8)
    descriptor = os.open(path, os.O_RDWR)
    for index, record in enumerate([bytes(300), b"r\0" * 150, b"r" * 300] * 6):
        with mmap.mmap(descriptor, 0) as mapping:
            mapping[-1] = expected[-1] = index + 1
            assert os.pwrite(descriptor, record, len(expected)) == len(record)
        expected += record
        if index % 2:
            with mmap.mmap(descriptor, 0) as mapping:
                mapping[-300:] = expected[-300:] = bytes(300)
    os.close(descriptor)
    check_condition((deployment.root / "other" / path.name).read_bytes() == expected, f"{mount}: the intended zeros")


def repeat_writeback(descriptor, size, is_stopped):
    """Stores the byte that the file already has, into its last page."""
    while not is_stopped.value and not IS_CONTROL:
        with mmap.mmap(descriptor, size.value) as mapping:
            for _ in range(20):
                mapping[-1] = RECORD[0]
                start_writeback(descriptor)


def check_racing_writes(deployment, mount):
    end_time = time.monotonic() + RACE_DURATION_S
    write_count, errors, zero_count = 0, [], 0
    while time.monotonic() < end_time:
        path = deployment.root / mount / f"{mount}-race-{write_count}"
        path.write_bytes(RECORD)
        descriptor = os.open(path, os.O_RDWR)
        size, is_stopped = multiprocessing.RawValue("q", 100), multiprocessing.RawValue("b", False)
        wait = start_process(repeat_writeback, descriptor, size, is_stopped)
        for _ in range(100):
            result = capture_result(os.pwrite, descriptor, RECORD, size.value)
            if isinstance(result, str):
                errors.append(result)
            else:
                size.value += result
            write_count += 1
        is_stopped.value = True
        wait()
        os.fsync(descriptor)
        zero_count += os.pread(descriptor, size.value, 0).count(0)
        zero_count += (deployment.root / "other" / path.name).read_bytes()[:size.value].count(0)
        os.close(descriptor)
    check_condition(zero_count == 0 and set(errors) <= ({"EIO"} if mount == "restricted" else set()),
                    f"{mount}: {write_count} racing writes gave {len(errors)} errors and left {zero_count} zeros")


def run_scenario(deployment):
    deployment.start_cluster()
    deployment.start_mount("other")
    deployment.start_mount("privileged")
    LIBC.prctl(PR_CAPBSET_DROP, CAP_SYS_PTRACE, 0, 0, 0)
    deployment.start_mount("restricted")
    for mount in ("privileged", "restricted"):
        for write_back in (start_writeback, close_duplicate):
            check_paused_write(deployment, mount, write_back)
        check_intended_zeros(deployment, mount)
        check_racing_writes(deployment, mount)


run_reproduction(run_scenario)
