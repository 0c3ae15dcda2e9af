# Bug: file locks outlive their close, report a false deadlock, or starve

State: fixed. Found by an independent test of programs on mounts, by a model that wrote none of the code.

| Script | Symptom | Cause | Fix |
|---|---|---|---|
| `ofd_lock_inherited_by_next_open` | 64 of 5,207 OFD locks were still held 3 s after their close | The owner's id is an address, which the next open reuses before the mount has handled the release. The guard for that had no caller | An owner that outlives a close by its own process is a description. A request with its id and another handle waits for the release, as does `F_GETLK` |
| `false_edeadlk_after_eintr` | `EDEADLK` in 28 of 40 rounds, through a wait that had returned `EINTR` | The call returned before its cancellation was sent | A cancelled call makes a last attempt, which leaves the queue, and returns after its answer |
| `restarted_lock_wait_starves` | With a 10 ms `SA_RESTART` timer, one acquisition in 20 s | Each restart went to the end of the queue, and a cancellation dropped an offer | An equal call within 1 s keeps the start time. The last attempt claims an offer |

- **Rejected.** Calling the old guard at every close. It gave up after 0.5 s, and a child's close of an inherited descriptor would have delayed its parent's POSIX locks.
  It remains for callers outside the mount's PID namespace, whose process is unknown.
- **Tests.** The scripts, `LockOwners.*`, and in `FileLockScenario`: `ACancelledWaitHasLeftTheQueueWhenItReturns` and `ARepeatedWaitKeepsItsPositionOnlyDirectlyAfterItsCancellation`.
- **Cost.** A field in the protocol. An interrupted wait takes one commit, and at most 0.2 s.
- A library wait that reaches its timeout, or a cancellation without an answer in 0.2 s, still returns before it has left the queue. That [no longer causes `EDEADLK`](bug-lock-deadlock-across-files.md).
