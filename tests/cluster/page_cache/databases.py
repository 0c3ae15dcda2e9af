"""Runs SQLite or LMDB transactions on two mounts at once. It takes the arguments of page-scenario."""

import ctypes
import mmap
import multiprocessing
import multiprocessing.connection
import sqlite3
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path

SKIP_EXIT_CODE = 77
MIN_ITERATION_COUNT = 3
SQLITE_PRAGMAS = {
    "sqlite_rollback": "PRAGMA journal_mode=DELETE",
    "sqlite_wal": "PRAGMA journal_mode=WAL",
    "sqlite_wal_mapped": "PRAGMA journal_mode=WAL; PRAGMA mmap_size=268435456; PRAGMA synchronous=OFF",
}
MDB_NOSUBDIR = 0x4000
MDB_RDONLY = 0x20000
MDB_NOOVERWRITE = 0x10

processes = multiprocessing.get_context("fork")


def allocate_counters(count: int) -> memoryview:
    """Child processes share them."""
    return memoryview(mmap.mmap(-1, 8 * count)).cast("Q")


def count_iterations(duration_s: float) -> Iterator[int]:
    deadline = time.monotonic() + duration_s
    iteration = 0
    while iteration < MIN_ITERATION_COUNT or time.monotonic() < deadline:
        yield iteration
        iteration += 1
        time.sleep(0.001)


def run_workers(count: int, function: Callable[[int], None]) -> None:
    """The first failure ends all workers."""
    workers = [processes.Process(target=function, args=(index,), daemon=True) for index in range(count)]
    for worker in workers:
        worker.start()
    while workers:
        sentinels = multiprocessing.connection.wait([worker.sentinel for worker in workers])
        for worker in [worker for worker in workers if worker.sentinel in sentinels]:
            worker.join()
            assert worker.exitcode == 0, f"a worker's exit code is {worker.exitcode}"
            workers.remove(worker)


def run_sql(database: sqlite3.Connection, script: str) -> object:
    """Returns the first column of the last statement's row. It waits for locks without a timeout."""
    row = None
    for statement in script.split(";"):
        while True:
            try:
                row = database.execute(statement).fetchone()
                break
            except sqlite3.OperationalError as error:
                # SQLite reports the second after it has lost races for locks of the WAL for 10 s.
                if str(error) not in ("database is locked", "locking protocol"):
                    raise
                time.sleep(0.002)
    return row[0] if row else None


def check_sqlite(directories: list[Path], pragmas: str, duration_s: float) -> None:
    """Each transaction increments a total and inserts a row. A reader sees both, and every completed commit."""

    def open_database(index: int) -> sqlite3.Connection:
        database = sqlite3.connect(directories[index % 2] / "test.db", timeout=0, isolation_level=None)
        run_sql(database, pragmas)
        return database

    def run_worker(index: int) -> None:
        database = open_database(index)
        for iteration in count_iterations(duration_s):
            if index < 3:
                run_sql(database, "BEGIN IMMEDIATE; UPDATE total SET count = count + 1;"
                                  "INSERT INTO log(body) VALUES(randomblob(3000)); COMMIT")
                commit_counts[index] += 1
                if iteration % 10 == 1:
                    run_sql(database, "PRAGMA wal_checkpoint(TRUNCATE)")
            else:
                minimum = sum(commit_counts)
                total = run_sql(database, "BEGIN; SELECT count FROM total")
                assert isinstance(total, int) and total >= minimum, f"total {total}, minimum {minimum}"
                assert total == run_sql(database, "SELECT coalesce(max(id), 0) FROM log")
                run_sql(database, "COMMIT")
            if iteration % 20 == 2:
                database.close()
                database = open_database(index)
        database.close()

    database = open_database(0)
    run_sql(database, "CREATE TABLE total(count); INSERT INTO total VALUES(0);"
                      "CREATE TABLE log(id INTEGER PRIMARY KEY, body)")
    database.close()
    commit_counts = allocate_counters(3)
    run_workers(5, run_worker)
    database = open_database(1)
    assert run_sql(database, "PRAGMA integrity_check") == "ok"
    assert run_sql(database, "SELECT count(*) FROM log") == sum(commit_counts)
    print(f"commits={sum(commit_counts)}")


class MdbValue(ctypes.Structure):
    _fields_ = [("size", ctypes.c_size_t), ("data", ctypes.c_char_p)]


class MdbStatistics(ctypes.Structure):
    _fields_ = [("page_size", ctypes.c_uint), ("depth", ctypes.c_uint), ("page_counts", ctypes.c_size_t * 3),
                ("entry_count", ctypes.c_size_t)]


class LmdbEnvironment:
    def __init__(self, library: ctypes.CDLL, directory: Path) -> None:
        self.library = library
        self.handle = ctypes.c_void_p()
        assert library.mdb_env_create(ctypes.byref(self.handle)) == 0
        assert library.mdb_env_set_mapsize(self.handle, ctypes.c_size_t(1 << 30)) == 0
        assert library.mdb_env_open(self.handle, bytes(directory / "test.mdb"), MDB_NOSUBDIR, 0o644) == 0

    def run_transaction(self, is_write: bool) -> int:
        """Returns the count of entries. A write first adds one, whose key is that count."""
        library = self.library
        transaction, table, statistics = ctypes.c_void_p(), ctypes.c_uint(), MdbStatistics()
        flags = 0 if is_write else MDB_RDONLY
        assert library.mdb_txn_begin(self.handle, None, flags, ctypes.byref(transaction)) == 0
        assert library.mdb_dbi_open(transaction, None, 0, ctypes.byref(table)) == 0
        assert library.mdb_stat(transaction, table, ctypes.byref(statistics)) == 0
        count: int = statistics.entry_count + is_write
        key_bytes = b"%010d" % count
        body = key_bytes * 300
        key, value = MdbValue(len(key_bytes), key_bytes), MdbValue(len(body), body)
        if is_write:
            assert library.mdb_put(transaction, table, ctypes.byref(key), ctypes.byref(value), MDB_NOOVERWRITE) == 0
        if count > 0:
            assert library.mdb_get(transaction, table, ctypes.byref(key), ctypes.byref(value)) == 0
            address = ctypes.c_void_p.from_buffer(value, MdbValue.data.offset)
            assert ctypes.string_at(address, value.size) == body
        assert library.mdb_txn_commit(transaction) == 0
        return count

    def close(self) -> None:
        self.library.mdb_env_close(self.handle)


def check_lmdb(directories: list[Path], duration_s: float) -> None:
    """One process writes, and three read. They open in turn, since a futex wakes nobody on another mount."""
    try:
        library = ctypes.CDLL("liblmdb.so.0")
    except OSError as error:
        print(error, file=sys.stderr)
        sys.exit(SKIP_EXIT_CODE)

    def run_worker(index: int) -> None:
        while started_count[0] != index:
            time.sleep(0.001)
        environment = LmdbEnvironment(library, directories[index % 2])
        environment.run_transaction(is_write=False)
        started_count[0] += 1
        for _ in count_iterations(duration_s):
            minimum = commit_count[0]
            assert environment.run_transaction(is_write=index == 0) >= minimum
            if index == 0:
                commit_count[0] += 1

    LmdbEnvironment(library, directories[0]).close()
    started_count, commit_count = allocate_counters(1), allocate_counters(1)
    run_workers(4, run_worker)
    assert LmdbEnvironment(library, directories[1]).run_transaction(is_write=False) == commit_count[0]
    print(f"commits={commit_count[0]}")


def main() -> None:
    name, first_directory, second_directory, duration_ms = sys.argv[1:5]
    directories = [Path(first_directory), Path(second_directory)]
    if name == "lmdb":
        check_lmdb(directories, int(duration_ms) / 1000)
    else:
        check_sqlite(directories, SQLITE_PRAGMAS[name], int(duration_ms) / 1000)


if __name__ == "__main__":
    main()
