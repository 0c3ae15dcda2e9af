"""An outage beyond the mount's timeout discards the stores into LMDB's lock file, and with them synced commits.

Steps: on one mount with a timeout of 2 s, a process commits and syncs keys 1 to 3 in LMDB. All servers are paused for
4 s. Meanwhile the kernel writes lock.mdb back, here for a `syncfs`. Afterwards `cat` reads lock.mdb, as a backup or a
second LMDB process would. The first process commits key 4, and opens the database again. It needs liblmdb.so.0.
Expected: every key whose commit succeeded exists. --control has a timeout of 30 s.
"""
import ctypes
import os
import signal
import subprocess
import sys
import threading
import time

from harness import LIBC, check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv
LMDB = ctypes.CDLL("liblmdb.so.0")


class Value(ctypes.Structure):
    _fields_ = [("size", ctypes.c_size_t), ("bytes", ctypes.c_char_p)]


def open_environment(path):
    environment = ctypes.c_void_p()
    assert LMDB.mdb_env_create(ctypes.byref(environment)) == 0
    assert LMDB.mdb_env_open(environment, bytes(path), 0, 0o644) == 0
    return environment


def access_key(environment, number, function, *arguments):
    """Returns whether mdb_put or mdb_get, and the commit of its transaction, succeeded."""
    transaction, database, key = ctypes.c_void_p(), ctypes.c_uint(), Value(1, b"%d" % number)
    if LMDB.mdb_txn_begin(environment, None, 0, ctypes.byref(transaction)) != 0:
        return False
    assert LMDB.mdb_dbi_open(transaction, None, 0, ctypes.byref(database)) == 0
    status = function(transaction, database, ctypes.byref(key), ctypes.byref(Value(1, b"v")), *arguments)
    return LMDB.mdb_txn_commit(transaction) == 0 and status == 0


def signal_servers(deployment, signal_number):
    for process in deployment.server_processes.values():
        process.send_signal(signal_number)


def run_steps(deployment):
    deployment.start_cluster()
    path = deployment.start_mount("a", timeout_ms=30000 if IS_CONTROL else 2000)
    directory_descriptor = os.open(path, os.O_RDONLY)
    environment = open_environment(path)
    committed_keys = [number for number in (1, 2, 3) if access_key(environment, number, LMDB.mdb_put, 0)]
    signal_servers(deployment, signal.SIGSTOP)
    time.sleep(0.2)
    sync_thread = threading.Thread(target=LIBC.syncfs, args=(directory_descriptor,))
    sync_thread.start()
    time.sleep(3.8)
    signal_servers(deployment, signal.SIGCONT)
    sync_thread.join()
    deployment.wait_for_cluster()
    subprocess.run(["cat", path / "lock.mdb"], stdout=subprocess.DEVNULL, check=True)
    if access_key(environment, 4, LMDB.mdb_put, 0):
        committed_keys.append(4)
    LMDB.mdb_env_close(environment)
    environment = open_environment(path)
    keys = [number for number in (1, 2, 3, 4) if access_key(environment, number, LMDB.mdb_get)]
    check_condition(set(committed_keys) <= set(keys), f"keys {committed_keys} were committed, and {keys} exist")


run_reproduction(run_steps)
