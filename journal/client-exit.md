# Clients at exit and fork

## Problem

A Python program whose daemon threads were in calls crashed at exit in 40 of 40 runs. A C++ program that called `exit`
while its session connected crashed in 177 of 300. Reading the library for other state that exit or fork destroys found
four more causes. `tests/cluster/bindings/exiting_client.cc` has one scenario for each.

| Scenario | Cause | Failed runs of 6, before | Of 150, after |
|---|---|---|---|
| `during_connect` | OpenSSL's `atexit` handler frees its state under a handshake | 1 | 0 |
| `from_callback` | None; it already worked | 0 | 0 |
| `static_client` | Threads call a static `Client` that `exit` has destroyed | 5 | 0 |
| `repeating_callback` | A closed session fails a call synchronously, and its callback repeats it until the stack overflows | 6 | 0 |
| `exit_handler` | OpenSSL and the C API's `thread_local` error are destroyed before the program's handler runs | 6 | 0 |
| `forked_child` | A static `Client` waits for an I/O thread that the child does not have | 6 | 0 |

## Options

- **Stop the I/O threads in an exit handler.** Rejected without building it. Its order against the program's handlers
  is arbitrary, later handlers could make no calls, and a callback that exits would join itself.
- **Destroy nothing at exit.** Chosen. OpenSSL is initialized with `OPENSSL_INIT_NO_ATEXIT`, and a session that closes
  during exit keeps its memory. An `atexit` handler cannot detect the exit in time, because the destructor of a static
  `Client` is registered later and runs earlier. A `thread_local` object of the main thread can. An exit on another
  thread is not detected, so there a destroyed `Client` is as invalid as any destroyed object.
- **Python.** Finalization ends a daemon thread with `pthread_exit` when it takes the GIL, and that unwinding aborts in
  pybind11's destructor. Testing `_Py_IsFinalizing` first leaves a race. The module catches the unwinding and blocks the thread.
- **Fork.** A child that inherits one of OpenSSL's global locks would hang in its own handshake, so `fork` waits until no
  thread is in a handshake step. This came from reading, not from an observed hang. Inherited clients also refuse cache
  hits, because the parent acknowledges the revokes.

## Callbacks at the end of a session

- A callback runs exactly once: on the calling thread if the cache answers, otherwise on an I/O thread. Callbacks nest at most 16 deep;
  the next one runs later, on an I/O thread.
- A callback must not block, because its thread also renews leases. It can start asynchronous calls; a blocking
  call that needs a message fails there with `EINVAL`.
- Calls in flight together apply in any order. Those of one session that start together share a frame.
- `~Client` ends unfinished calls with `retry` or `unknown`, releases its locks (for up to 1 s) and gives up
  its grants. Inside a callback it returns at once and does this in the background. Calls that their callbacks start
  meanwhile fail with `retry`; after 262,144 of them, the callbacks are destroyed without running.

## Exit and fork

A process may exit with open clients and calls in flight, also from a callback. A client that is not destroyed sends no
goodbye, so conflicting writes wait for its lease.

- `atexit` handlers and static destructors may call and close clients. If a callback calls `exit`, they run on its I/O
  thread, and must not wait for calls.
- When a thread calls `exit`, other threads may keep calling a static `Client`; those calls fail with `retry`. No other
  destroyed `Client` may be used.
