# Bug: After a chmod or a truncation, over 1,024 stats stall the mount

Found by an independent test of the mount's fixes, by a model. Commit fec7497, the [refresh of the mode](bug-stale-mode-after-chmod.md), caused it.

## Symptom

After a chmod on another mount, 1,300 threads called `fstat` at once. The whole mount stalled until its timeout, and up to all of them got
`EAGAIN`. After a truncation on another mount, 1,024 did.

## Cause

Each request held a thread while it waited for a system call on the mount itself: a `statx`, or a setattr without fields. The requests of that
call were queued behind the callers', and the limit of 1,024 threads left none to read them.

## Fix

A thread that waits for a further request of the kernel does not count towards the limit (`RequestLoop::NestedWait`). That also covers a write
that waits for a refresh, the walk that moves a dentry, and a notification that waits for a page.

## Tests

`tests/reproductions/chmod_deadlocks_request_threads.py` has the chmod and the truncation. Its first version asserted a duration. That is
needless, because the deadlock outlasts any timeout. The other three waits were found by reading, and have no test.

## Cost

Two threads for each waiting caller, because callers share no refresh. The request thread stays in the pool afterwards. If the system refuses
the thread of a refresh, the call fails with `EAGAIN`.
