"""The calls of liblmdb.so.0 that the scripts need."""
import ctypes

LMDB = ctypes.CDLL("liblmdb.so.0")
MDB_NOSUBDIR = 0x4000


class Value(ctypes.Structure):
    _fields_ = [("size", ctypes.c_size_t), ("bytes", ctypes.c_char_p)]


class Environment:
    """An open database whose keys are the numbers 0 to 9. Each access is one transaction."""

    def __init__(self, path, flags=0):
        self.handle = ctypes.c_void_p()
        assert LMDB.mdb_env_create(ctypes.byref(self.handle)) == 0
        assert LMDB.mdb_env_open(self.handle, bytes(path), flags, 0o644) == 0

    def access_key(self, number, function, *arguments):
        """Returns whether mdb_put or mdb_get, and the commit of its transaction, succeeded."""
        transaction, database, key = ctypes.c_void_p(), ctypes.c_uint(), Value(1, b"%d" % number)
        if LMDB.mdb_txn_begin(self.handle, None, 0, ctypes.byref(transaction)) != 0:
            return False
        assert LMDB.mdb_dbi_open(transaction, None, 0, ctypes.byref(database)) == 0
        status = function(transaction, database, ctypes.byref(key), ctypes.byref(Value(1, b"v")), *arguments)
        return LMDB.mdb_txn_commit(transaction) == 0 and status == 0

    def put_key(self, number):
        return self.access_key(number, LMDB.mdb_put, 0)

    def has_key(self, number):
        return self.access_key(number, LMDB.mdb_get)

    def close(self):
        LMDB.mdb_env_close(self.handle)
