"""A process that changes, locks, syncs, renames and reads shared files through one mount."""
import array
import errno
import fcntl
import functools
import itertools
import os
import random
import time

from history import CELL_BYTES, Operation, make_cells
from system_calls import AioContext, Uring, check_read_access, punch_hole, store_bytes

# Each change of a file whose name ends with "locked" is under a file lock.
NAMES = [*(f"data-{index}" for index in range(4)), *(f"log-{index}" for index in range(3)), "data-locked", "log-locked"]
MODE_FILE_NAME = "mode"
MAX_OFFSET = 1536  # Three pages.

# Each process has its own.
get_aio_context, get_uring = functools.cache(AioContext), functools.cache(Uring)


def write_at_end(descriptor, data, _offset):
    os.lseek(descriptor, 0, os.SEEK_END)
    return os.write(descriptor, data)


WRITE_FUNCTIONS = {
    "pwrite": os.pwrite,  # With O_APPEND, it ignores the offset.
    "write": lambda descriptor, data, _offset: os.write(descriptor, data),
    "aio": lambda *arguments: get_aio_context().write_bytes(*arguments),
    "io_uring": lambda *arguments: get_uring().write_bytes(*arguments),
    "mapping": store_bytes,
    "seek_end": write_at_end,
}


class RecordedFile:
    """An open file whose calls are recorded. A failed call raises OSError."""

    def __init__(self, worker, name, flags):
        self.worker = worker
        self.name = name
        self.descriptor_id = next(worker.ids)
        self.inode = 0
        self.unsynced_writes = []
        self.has_failed = False
        self.open_operation, self.descriptor = self.record_call("open", lambda: os.open(worker.directory / name, flags))
        try:
            self.inode = self.record_call("open", lambda: os.fstat(self.descriptor))[1].st_ino
        except OSError:
            self.sync(os.close)
            raise

    def __enter__(self):
        return self

    def __exit__(self, *exception_details):
        self.sync(os.close)

    def record_call(self, kind, call, **fields):
        operation = Operation(kind, self.name, self.worker.mount, self.descriptor_id, self.inode,
                              start_time=time.monotonic(), **fields)
        self.worker.operations.append(operation)
        if kind in ("write", "append", "punch"):
            self.unsynced_writes.append(operation)
        try:
            result = call()
        except OSError as error:
            operation.error = errno.errorcode.get(error.errno, error.strerror)
            self.has_failed = True
            raise
        finally:
            operation.end_time = time.monotonic()
        if kind in ("truncate", "rename", "chmod"):
            operation.settled_time = operation.durable_time = operation.end_time
        return operation, result

    def write_cells(self, min_offset=0, interface=None):
        generator = self.worker.generator
        cell_count = generator.randint(1, generator.choice((8, 100, 700)))
        write_id = next(self.worker.ids)
        data = make_cells(write_id, 0, cell_count).tobytes()
        is_log = self.name.startswith("log")
        offset = 0 if is_log else min_offset + generator.randrange(MAX_OFFSET)

        interface = interface or ("write" if is_log else "pwrite")
        if interface == "mapping":
            size = self.record_call("open", lambda: os.fstat(self.descriptor))[1].st_size
            if (offset + cell_count) * CELL_BYTES > size:
                interface = "pwrite"

        def write_data():
            if WRITE_FUNCTIONS[interface](self.descriptor, data, offset * CELL_BYTES) < len(data):
                raise OSError(*((errno.EFAULT, "") if interface == "mapping" else (None, "short write")))

        self.record_call("append" if is_log else "write", write_data, write_id=write_id, offset=offset,
                         cell_count=cell_count, interface=interface)

    def punch_cells(self):
        offset, cell_count = (self.worker.generator.randrange(1, limit) for limit in (MAX_OFFSET, 700))
        self.record_call("punch", lambda: punch_hole(self.descriptor, offset * CELL_BYTES, cell_count * CELL_BYTES),
                         offset=offset, cell_count=cell_count)

    def try_lock(self):
        """Returns whether it has locked the file until the close."""
        def lock_file():
            try:
                fcntl.lockf(self.descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                return False
            return True

        return self.record_call("lock", lock_file)[1]

    def change_mode(self):
        is_readable = self.worker.generator.random() < 0.5
        self.record_call("chmod", lambda: os.fchmod(self.descriptor, 0o644 if is_readable else 0o600),
                         is_readable=is_readable)

    def check_access(self):
        operation, is_readable = self.record_call("access", lambda: check_read_access(self.descriptor, 1000))
        operation.is_readable = is_readable

    def truncate(self):
        cell_count = 0 if self.name.startswith("log") else self.worker.generator.randrange(MAX_OFFSET + 1000)
        self.record_call("truncate", lambda: os.ftruncate(self.descriptor, cell_count * CELL_BYTES),
                         cell_count=cell_count)

    def sync(self, function):
        """Calls os.fsync or os.close. After a reported error, nothing is promised about the unsynced writes."""
        try:
            self.record_call("sync", lambda: function(self.descriptor))
        finally:
            for write in self.unsynced_writes:
                write.settled_time = time.monotonic()
                if not self.has_failed:
                    write.durable_time = write.settled_time
            self.unsynced_writes = []

    def read_cells(self):
        def read_data():
            data = b""
            while chunk := os.pread(self.descriptor, 1 << 20, len(data)):
                data += chunk
            return data

        operation, data = self.record_call("read", read_data)
        operation.start_time = self.open_operation.start_time
        operation.cells = array.array("Q", data)
        return data

    def rename(self, name):
        source, self.name = self.name, name
        self.record_call("rename", lambda: os.rename(self.worker.directory / source, self.worker.directory / name))


class Worker:
    def __init__(self, seed, index, mount, directory):
        self.generator = random.Random(f"{seed} {index}")
        self.ids = itertools.count((index + 1) * 10**7)
        self.mount = mount
        self.directory = directory
        self.operations = []

    def sleep_randomly(self):
        time.sleep(self.generator.random() * self.generator.choices((0, 0.02, 1.5), (60, 39, 1))[0])

    def replace_file(self, name):
        flags = os.O_WRONLY | os.O_CREAT | os.O_EXCL | os.O_APPEND * name.startswith("log")
        with RecordedFile(self, f"{name}.{next(self.ids)}", flags) as file:
            file.write_cells()
        file.rename(name)

    def change_file(self, name):
        is_log, is_locked = name.startswith("log"), name.endswith("locked")
        append_flag = os.O_APPEND * (is_log and not is_locked)
        flags = self.generator.choice((os.O_RDWR if is_locked else os.O_WRONLY, os.O_RDWR))
        flags |= self.generator.choice((0, append_flag))
        interfaces = ["write" if is_log else "pwrite"] * 2 + ["aio", "io_uring"]
        if is_locked:
            interfaces = ["seek_end"] if is_log else interfaces + ["mapping"] * 4
        with RecordedFile(self, name, flags) as file:
            fcntl.fcntl(file.descriptor, fcntl.F_SETFL, append_flag)
            if is_locked and not file.try_lock():
                return
            steps = (lambda: file.write_cells(interface=self.generator.choice(interfaces)), file.truncate,
                     file.punch_cells, lambda: file.sync(os.fsync), file.read_cells)
            weights = (20, 0.5 if is_log else 3, 0 if is_log else 2, 4, 2 if flags & os.O_RDWR else 0)
            for step in self.generator.choices(steps, weights, k=self.generator.randint(1, 6)):
                step()
                self.sleep_randomly()

    def use_mode_file(self, _name):
        with RecordedFile(self, MODE_FILE_NAME, os.O_RDONLY) as file:
            for step in self.generator.choices((file.change_mode, file.check_access), k=4):
                step()

    def create_mode_file(self):
        with RecordedFile(self, MODE_FILE_NAME, os.O_RDONLY | os.O_CREAT) as file:
            file.change_mode()

    def read_file(self, name):
        with RecordedFile(self, name, os.O_RDONLY) as file:
            self.sleep_randomly()
            return file.read_cells()

    def run_until(self, end_time):
        """Returns the recorded operations."""
        while time.monotonic() < end_time:
            [action] = self.generator.choices(
                (self.change_file, self.read_file, self.replace_file, self.use_mode_file), (50, 47, 3, 5))
            try:
                action(self.generator.choice(NAMES))
            except OSError:
                time.sleep(0.05)
        return self.operations
