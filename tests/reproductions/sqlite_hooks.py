"""Runs a function just before a system call of the SQLite library in this process."""
import ctypes
import os
import time

from harness import LIBC

SET_SYSTEM_CALL_INDEX = 18  # Of xSetSystemCall, among the 8-byte words of sqlite3_vfs.
ARGUMENT_TYPES = {"unlink": (ctypes.c_char_p,), "ftruncate": (ctypes.c_int, ctypes.c_long)}

callbacks = []  # The library has no reference that would keep them alive.


def install_hook(call_name, hook):
    """Calls hook with the arguments of each "unlink" or "ftruncate", and then makes that call."""
    function_type = ctypes.CFUNCTYPE(ctypes.c_int, *ARGUMENT_TYPES[call_name], use_errno=True)
    system_call = function_type((call_name, LIBC))

    @function_type
    def call_after_hook(*arguments):
        hook(*arguments)
        return system_call(*arguments)

    callbacks.append(call_after_hook)
    library = ctypes.CDLL("libsqlite3.so.0")
    library.sqlite3_vfs_find.restype = ctypes.POINTER(ctypes.c_void_p)
    vfs = library.sqlite3_vfs_find(None)
    setter_type = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_char_p, ctypes.c_void_p)
    assert setter_type(vfs[SET_SYSTEM_CALL_INDEX])(vfs, call_name.encode(), call_after_hook) == 0


def cache_lookups(file, barrier):
    """Lets the mount answer the lookups of the next call from its cache, so that the call itself meets a fault.

    barrier ends the changes of all processes. A key gets no grant for 0.5 s after a change.
    """
    barrier.wait()
    time.sleep(1)
    os.stat(file)
