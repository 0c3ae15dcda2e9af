# Bug: Waits exceed their promised bounds

State: fixed. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `holder_write_queues_behind_own_waiter`

A lock holder's write to an unlocked group waits behind the waiter for that holder's lock, which then breaks the lock.

- Observed: A holds Groups::xattr, B waits for all groups, and a responsive third session has the mode cached. A calls chmod, then setxattr.
  `the holder's chmod took 1.33 s, and its setxattr then returned ENOLCK (ENOLCK is lock_lost)`
  A needs about 2 ms for both calls, and would have released in time.
- Repeated: 3 of 3. Control (nobody caches the file): PASS, the chmod took 0.00 s.
- Cause (from the code): a write that needs only a recall of grants also enters the explicit lock queue (src/server/locking/issuer/write_barrier.cc:43-53). The exemption
  "A holder's writes do not queue behind those who wait for its lock" (explicit_lock_queues.cc:91-105) tests `is_own_lock` only on the groups being written, so it
  misses a holder of another group of that inode.
- Same mistake elsewhere (from the code, not run): a third session's write to an unlocked group waits in the same way, up to a lease behind a dead holder.
- Found by an independent test of the namespace, locks and totals, by a model that wrote none of the code.

## `paused_waiters_delay_two_leases`

Paused waiters for an explicit lock delay the next writer by two leases instead of one.

- Observed: five waiters are paused 30 ms after their request, and the holder unlocks. The next chmod:
  `the chmod calls took 3.07, 3.02, 3.04, 3.03, 3.04 s` (L = 1.5 s)
- Repeated: 3 of 3 runs, 15 of 15 calls. Control (one paused waiter): PASS, 1.52 s. With SIGKILL in place of SIGSTOP the delay was 0.0 s.
- Cause (from the code): the first paused waiter gets the lock, and the second breaks it 1.01 L later (src/server/locking/issuer/explicit_lock_queues.cc:109-115).
  `close_silent_lock_waiters` (src/server/session/call_runner.cc) closes a waiter only L after its last renewal, at the next sweep of 100 ms, and the cancellation takes 12 ms
  more. So a waiter that renewed or arrived within about 100 ms before the hand-over is still queued at the break, and takes the lock. With many waiters on a
  busy lock, one of them usually has.
- Fix: silent waiters are closed 300 ms earlier. That alone gave 2.75 s, because the writer began a lease of its own once they had left. So the time that a dropped
  waiter has waited for a hold now counts for a waiter on any of its groups. The test is `ExplicitLockScenario.PausedWaitersDelayAWriterByOneLease`.
  Waiters that are paused at different times can still take a lease each.
- Found by an independent test of the namespace, locks and totals, by a model that wrote none of the code.

## `dead_lock_holder_waits_in_series`

After a leader fails, a write behind a dead client's lock waits for two leases in series.

- Observed: a dead client holds an explicit lock and a grant, and the leader is killed: `the chmod took 8.02 s, 2.01 leases` (L = 4 s); 2.97 s at the default lease.
- Repeated: 4 of 4. Control (no server is killed): PASS, 1.01 leases. Killed leader without the lock: PASS, 0.98 leases.
- Cause (read; the controls fit): src/server/locking/issuer/write_barrier.cc:35 awaits `wait_for_recovery()` before it joins the lock's queue, so the lock's lease starts only then.
- Fix: the write waits for the holds during the recovery too. The test is `ExplicitLockScenario.RecoveryCountsTowardTheLeaseOfADeadHolder`.
- Found by an independent test of the servers' recorded and suspected faults, by a model that wrote none of the code.

## `create_waits_after_absent_lookup`

After a server crash, a create waits a whole lease if anybody ever polled another absent name in its directory.

- Observed: one session stats the absent `/out/_SUCCESS` three times, and closes. 2 s later the leader of /out is killed. Creating another name in /out then waits
  for a whole lease: `FAIL: create, set_size and rename of a new file took 6.03 s; the lease is 6 s`. Without the three stats it takes 1.67 s.
- Repeated: 3 of 3 (6.03, 5.99 and 5.96 s). Control: PASS, 2 of 2.
- Cause (read; the control fits): a repeated lookup of any absent name journals a row for the whole directory, and a recovering authority then treats every absent
  name in it as possibly granted (`GrantTable::needs_recall`, src/server/locking/issuer/grant_table.cc:47). The row goes only when over 32 names change in a
  second, or when the shard has over 2,048 such rows (absent_name_registry.cc), so by the code one poll counts for an unlimited time.
- Fix: the row lists the hashes of up to 64 polled names, and recovery delays only those. An empty value, as earlier releases wrote it, covers all names, and so does
  the row beyond that count. The test is `LeaseScenario.NewAuthorityCreatesANameBesideAPolledOneWithoutWaiting`. The first grant of each such name waits for a commit.
- Second fix: a row never covers all names. It lists up to 1,024, and further names are not granted until it is erased 30 s later. The test is
  `LeaseScenario.NewAuthorityCreatesANameBesideManyPolledOnesWithoutWaiting`. The cost is a round trip for each lookup of those further names, a recall of the others every 30 s.
  Its first version rewrote one row for each new name, about 10 KB (`absent_names_flood_journal`, found by an independent test, by a model). Now a directory has a row for every 32 names.
  That alone still wrote 2,701 bytes for each name, because each lookup awaited a commit of its own. Beyond 64 names, it no longer does.
- Same mistake (fixed with it): mkdir, symlink, link, and a rename to an absent name in such a directory.
- Found by an independent test of the recorded histories under faults, by a model that wrote none of the code.
