# Bug: an interrupted `fieldlock lock` keeps its lock

The manual said that the lock ends with its process. After Ctrl-C it stayed, so the next writer waited for a lease, however much later it came.

State: fixed. Found by an independent check of the manual's contradictions, by a model. Script: `tests/reproductions/interrupted_lock_command_keeps_lock.py`.

**Cause.** An explicit lock is a journaled row, which `~Client` releases. The signal ended the process without that destructor.

**Fix.** Once it has the lock, the command blocks SIGHUP, SIGINT and SIGTERM, unless they are ignored or blocked already. It waits for them during
`--hold-ms`, releases the lock, and then dies of the signal.

**What remains.** After SIGKILL, or a signal before the lock is granted, a lock stays until a waiter breaks it. A closed socket must release
nothing, because the holder may only be changing its server.

**Cost.** Such a signal takes one commit longer to end the command, and up to 1 s in an outage.
