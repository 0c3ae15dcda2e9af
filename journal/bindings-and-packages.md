# Bindings and packages

## Python calls the C++ library, not the C API

`ctypes` over the C API would need no compiler, but the C API is blocking. A batch would then need either an
asynchronous C API with Python callbacks or a thread per call. A callback that takes the GIL runs on the I/O thread,
which also renews the lease and acknowledges revokes, so one busy Python thread would delay other clients' writes.

The extension module therefore stores results in C++ and converts them on the calling thread. It waits in slices of
100 ms, so that Ctrl-C works. The native part only builds requests and runs them; names, defaults and exceptions are
in Python, where mypy checks them.

A batch returns errors as values. Raising the first would hide which of the other mutations had applied.

`multiprocessing` forks by default. A child has no I/O thread, so its calls would hang, and it would read a cache whose
revokes only the parent receives. A counter that `pthread_atfork` increments turns both into a `ValueError`.

## One shared library

Installing the static archives would make five internal libraries, OpenSSL and Abseil part of the interface. One
`libfieldlock.so` with a version script hides them.

Wrong guess: that Debian's Abseil archives could be linked into it, as OpenSSL's can. They use `R_X86_64_TPOFF32`
relocations, so the library and the Python module link Abseil dynamically, and the wheel depends on a Debian package.

## The first throughput figures were wrong

The first "cached stat" pass read 50,000 names a second time, and gave about 60,000 stats/s in both languages: the
same as the first pass. A busy shard grants only popular names, so almost nothing was cached. The experiment now
repeats one name.

## Rejected credentials

A session fails its calls only when the latest connection to every server failed authentication. One rejection is not
enough: a stale address can belong to another cluster while the other servers are merely restarting. The cost is that
wrong credentials still wait for the timeout while one server is down.
