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
- **Cost.** Protocol 4. `EDEADLK` within a file takes two more commits. An owner that holds a range while it waits for over 0.2 s sends a query every 2 s.
- **Remains.** A wait that signals restart more often than every 0.6 s ends before its search. A session announces at most 256 waits to a shard. As on Linux, the threads of a process are one owner.
