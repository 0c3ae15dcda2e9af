# Bug: a deadlock of file locks is missed across files, or reported falsely

State: fixed for mounts. Script: `lock_deadlock_across_files`. Found by an independent test of the mount's recorded and suspected faults, by a model; the false report by reading.

- **Symptoms.** Two processes that locked two files in opposite order waited for ever. A wait that had timed out, or was cancelled in an outage, stayed queued, and gave the next waiter `EDEADLK`.
- **Cause.** The shard searched one file's table, and took every queued waiter for a call in progress.
- **Fix in one file.** A request that closes a cycle is queued. The shard ends the polls of the other waiters, and reports the deadlock once each has repeated its change after that.
- **Fix across files.** `src/client/deadlock_search.cc`; `docs/reference/file-locks.md` has the protocol. Only a session knows where its owners wait, so it tells the shards on which they hold ranges.
  One pass sees each edge at another time, which can form a cycle that never existed. So a second pass needs the same waits, confirmed in the same way.
- **Rejected.** Asking every shard for an owner's waits: the cost grows with the cluster. A central detector: a new single point of failure. Sending the deadline with a wait: it does not cover a signal.
  Searching for all library locks: the default owner 0 is shared by a session's threads, so working programs would get `EDEADLK`.
- **Tests.** In `FileLockScenario`: `ACycleAcrossFilesHasOneVictim`, `AWaitThatTimedOutCausesNoDeadlock`, the same `AcrossFiles`, and `ACycleAcrossFilesIsNoDeadlockAmongLibraryOwners`.
- **Cost.** Protocol 4. `EDEADLK` within a file takes two more commits. An owner that holds a range while it waits for over 0.2 s sends queries at intervals of up to 16 s.
- **Remains.** A wait that signals restart more often than every 0.8 s ends before its search. A session announces at most 256 waits to a shard. As on Linux, the threads of a process are one owner.

## Found in the first fix

By an independent test of that fix, by a model that wrote none of the code.

| Script | Cause | Fix | Test |
|---|---|---|---|
| `closed_ofd_lock_gives_false_edeadlk` | The next open reuses a description's owner id while its release is pending, and its wait was attributed to the old lock | The notice of the close withdraws that lock from the search | `AClosedDescriptionCausesNoDeadlockAcrossFiles` |
| `signals_hide_deadlock_in_one_file` | A restarted call made only a first and a last attempt, and the last skipped the check | It checks too | `AWaitThatKeepsBeingCancelledFindsItsDeadlock` |
| `deadlock_search_stalls_shard` | Each query visited all holds of its file, and each waiter sent up to 64 every 2 s | A query finds one blocker by the index. A search follows 12 waits, at intervals of up to 16 s | The script, by hand |

A cycle through another of several blocking holders is now found only after the first has released. Making the new open wait for the release was rejected: a mistaken description would hang a POSIX lock.
