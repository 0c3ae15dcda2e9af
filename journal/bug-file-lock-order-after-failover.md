# Bug: File lock waiters lose their order, or deadlock across files

State: fixed; for the deadlock, see [its own file](bug-lock-deadlock-across-files.md). Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `file_lock_order_after_failover`

Waiters for a file lock lose their order if the holder unlocks while the file's server is down.

- Observed: six waiters queue 0.3 s apart on one machine (one clock). The file's leader is killed, and the holder unlocks during the election.
  An arbitrary waiter, even the newest (1.5 s younger than the first), gets the lock first:
  `FAIL: the waiters got the lock in the orders [[6, 1, 2, 3, 4, 5], [6, 1, 2, 3, 4, 5], [5, 1, 2, 3, 4, 6]]`
- Repeated: 3 of 3 runs, 8 of 9 trials. Control (the unlock comes 4 s after the kill): PASS, 3 of 3 trials in order.
- Cause (read; the control fits): waiters are not journaled, and a new authority has no grace period in which they register again. It applies the pending unlock at
  once. A waiter first resends its poll, and only then its change; the first change that arrives finds an empty queue and is granted
  (`FileLockService::request_ranges`, src/server/locking/issuer/file_lock_service.cc:148). The carried wait time orders only those that queue behind it.
- Fix: for its first second of service, an authority that inherits lock leases makes no offer on a file that was held, or that has a waiter from before its term.
  Calls that do not block are served. The test is `FileLockScenario.WaitersKeepTheirOrderIfTheHolderUnlocksDuringAnOutage`.
- Rejected: delaying the unlock. A mount sends one batch at a time, so its own waiters could not have queued meanwhile.
- Cost: after a change of leader, a blocking lock on such a file waits up to 1 s.
- Same mistake (fixed with it): any change of leader, also a planned transfer; a new reader can pass a waiting writer in that window.
- Found by an independent test of the recorded histories under faults, by a model that wrote none of the code.

## `lock_deadlock_across_files`

Two processes that take POSIX locks on two files in opposite order wait for ever.

- Observed, on one mount and on two: `['locked', 'still waiting after 25 s'] (local file system: ['EDEADLOCK', 'locked'])`. One process got its lock
  only after the script's alarm had ended the other.
- Repeats: 4 of 4, both cases. Control (two ranges of one file): PASS.
- Cause (from the manual; not traced): cycles are detected per file, in src/server/locking/file_lock_table.cc.
- Found by an independent test of the mount's recorded and suspected faults, by a model that wrote none of the code.
