# The library crashed its host process

**Found by** independent tests of the client libraries and of the recorded faults, by models. The scripts are also the tests.

| Script | How it showed, and the cause | Fix |
|---|---|---|
| `callback_recursion_overflow` | A call that needs no message ran its callback at once, so a chain of cache hits, or of `retry` at the limit of calls, overflowed the stack | At a depth of 16, the callback is posted to the I/O thread. File lock calls during `~Client` use the same bounded queue as other calls |
| `file_lock_call_during_close` | A callback posted a call behind the session's shutdown, which had freed the core by then | The shutdown posts its last step again, behind all such calls |
| `open_aborts_at_descriptor_limit` | `EventLoop` aborted without a descriptor, and a failure to start a thread ended the process | `Cluster::open` returns the error, and a host name's lookup fails |

Posting the call instead of its callback was rejected: a later unlock could overtake a write, which would then start without its fence.

**Cost.** One iteration of the I/O thread for every 16 chained cache hits, and one for each `~Client`.

## `exit_from_thread_crashes`

A thread other than the main one called `exit` while four threads used a static `Client`: 100 of 100 runs ended with SIGSEGV. The library detected an exit only through
a thread-local object of the main thread, so `~Client` freed the session under its callers.

**Fix.** `~Client` walks its stack and looks for the frame of `exit`. The thread-local object stays, because a walk ends at a frame without unwind tables.
The cost is one stack walk for each `~Client`.

**Rejected.** An `atexit` handler runs too late, because the static object's destructor is registered after the session is opened. Never freeing a `Client` in
static storage would leak a thread for each one that a program resets.
