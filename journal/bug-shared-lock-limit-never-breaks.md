# Bug: Dead holders' locks never end

State: open. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `shared_lock_limit_never_breaks`

After 8,192 shared locks of dead clients on an inode, every further shared lock fails with ENOLCK for good.

- Observed: 8,192 sessions take a shared lock on /reference and are killed. 5, 7 and 9 s later:
  `behind 8192 dead holders, a shared lock returned ENOLCK after 0.00 s` (three times)
  Nothing is broken, so this lasts until somebody writes or exclusively locks the file, which a read-only reference file never sees.
  Live holders give the same: in another run, the 8,193rd hold got ENOLCK at once, so at most 8,192 of 40,000 workers can share a lock.
- Repeated: 3 of 3. Control (8,176 dead holders): PASS.
- Cause (from the code): src/server/namespace/operations/lock.cc:43 returns `no_locks` at `holds.size() >= 8192`. A failed plan calls `discard_changes`
  (mutation_planner.cc:33, planner.cc:40-45), which clears every lock's intent. `WriteBarrier::is_blocked` so never sees `hold_shared`, and
  `get_excess_hold_count` (src/server/locking/issuer/explicit_holds.cc:12), which has the same threshold, is unreachable through a Lock request at the limit.
  tests/unit/shard/lock_holder_limit_test.cc calls the barrier directly, without the planner, so it passes.
- For the fix (from the code): `drop_conflicting_holds` would then break the oldest 1,024 holds of any kind, including a live exclusive lock on another group.
  Line 43 also counts the caller's own emptied hold, so a holder that locks again gets ENOLCK.
- Found by an independent test of the namespace, locks and totals, by a model that wrote none of the code.

## `dead_file_lock_survives_elections`

A dead client's file lock lasts as long as one server keeps stalling now and then.

- Trigger: the holder is dead, and one server of 3 stalls for 1 s every 9 s. The shard serves about 90% of the time.
- Observed: `after 62.0 s and 6 pauses, the waiter has the lock: False`. It gets it at 65.1 s, about 10 s after the last pause.
- Repeated: 3 of 3. Control (no pauses): PASS after 10.5 s.
- Cause (read): src/server/locking/issuer/file_lock_service.cc, `restore_row`: `lease.age` is only in memory, so each new leader starts at 0. The return to the preferred
  server is a second change of leader.
- Found by an independent test of the servers' recorded and suspected faults, by a model that wrote none of the code.
