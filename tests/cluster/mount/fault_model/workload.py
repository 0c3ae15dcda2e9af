"""A process that writes, appends, truncates, syncs, renames and reads shared files through one mount."""
import array
import errno
import fcntl
import itertools
import os
import random
import time

from history import CELL_BYTES, Operation, make_cells

NAMES = [f"data-{index}" for index in range(4)] + [f"log-{index}" for index in range(3)]
MAX_OFFSET = 1536  # Three pages.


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
        if kind in ("write", "append"):
            self.unsynced_writes.append(operation)
        try:
            result = call()
        except OSError as error:
            operation.error = errno.errorcode[error.errno]
            self.has_failed = True
            raise
        finally:
            operation.end_time = time.monotonic()
        if kind in ("truncate", "rename"):
            operation.settled_time = operation.durable_time = operation.end_time
        return operation, result

    def write_cells(self, min_offset=0):
        generator = self.worker.generator
        cell_count = generator.randint(1, generator.choice((8, 100, 700)))
        write_id = next(self.worker.ids)
        data = make_cells(write_id, 0, cell_count).tobytes()
        is_log = self.name.startswith("log")
        offset = 0 if is_log else min_offset + generator.randrange(MAX_OFFSET)

        def write_data():
            count = os.write(self.descriptor, data) if is_log else os.pwrite(self.descriptor, data, offset * CELL_BYTES)
            if count < len(data):
                raise OSError(errno.EIO, "short write")

        self.record_call("append" if is_log else "write", write_data, write_id=write_id, offset=offset,
                         cell_count=cell_count)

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
        append_flag = os.O_APPEND * name.startswith("log")
        flags = self.generator.choice((os.O_WRONLY, os.O_RDWR)) | self.generator.choice((0, append_flag))
        with RecordedFile(self, name, flags) as file:
            fcntl.fcntl(file.descriptor, fcntl.F_SETFL, append_flag)
            steps = (file.write_cells, file.truncate, lambda: file.sync(os.fsync), file.read_cells)
            weights = (20, 0.5 if append_flag else 3, 4, 2 if flags & os.O_RDWR else 0)
            for step in self.generator.choices(steps, weights, k=self.generator.randint(1, 6)):
                step()
                self.sleep_randomly()

    def read_file(self, name):
        with RecordedFile(self, name, os.O_RDONLY) as file:
            self.sleep_randomly()
            return file.read_cells()

    def run_until(self, end_time):
        """Returns the recorded operations."""
        while time.monotonic() < end_time:
            [action] = self.generator.choices((self.change_file, self.read_file, self.replace_file), (50, 47, 3))
            try:
                action(self.generator.choice(NAMES))
            except OSError:
                time.sleep(0.05)
        return self.operations
