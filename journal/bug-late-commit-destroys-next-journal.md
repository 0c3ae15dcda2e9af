# Bug: The late commit of a cut-off mount destroys the next holder's journal

Suspected by reading, after [an earlier fix](bug-lost-lock-changes-foreign-journal.md). The script and test is `late_commit_destroys_next_sqlite_journal`.

- **Symptom.** A mount was cut off just before SQLite removed or truncated its journal. After the repair, that call hit the next holder's journal, whose rollback then left 43 of 50 rows changed.
- **Cause.** The mount checked the database's lock once. Its session then resent the call for the whole timeout of the request, which exceeds the lock lease.
- **Fix.** Within a `LeaseScope`, such a call has a timeout that ends with the confirmed lease. The session sends nothing after a timeout, and a server subtracts a call's time in transit from it.
  If the lease is then confirmed again, the mount resends the same mutation, so an outage still fails no commit. `sqlite_commit_outlasts_outage` tests that.
- **Second fix.** A timeout started only on the session's I/O thread, so a pause on the way there extended it. A delay of 1 s or more now counts. The test is `RuntimeTest.SendsNoCallWhoseTimeoutEndedDuringAPauseOfTheIoThread`.
  Shorter delays do not count, so that a loaded host does not change the outcome of calls with short timeouts.
- **Cost.** A fatal signal ends such a call only when its lease or the request's timeout does. An earlier end would release the locks while the call is in flight.
- **Remains** (by reading). A timeout is relative, so a pause between its computation and the entry of the library still extends it. A call is also late if a server that has accepted it is paused, and the holder loses its lock meanwhile. Only a fence in the message would exclude both.

| Rejected, by reading | Reason |
|---|---|
| `SetSize::file_lock_fence` | It names a lock of the same inode, and the journal is often on another shard |
| An explicit lock of the journal | Its fence is checked only if the name still has that inode, but the next holder usually creates a new one |
| `Rename::expected_target` | It cannot remove a name. The next holder also reuses the inode of a log |

**Wrong guesses.** The first script passed on the old code, for two reasons. A lookup met the cut before the removal did, because a key gets no grant just after a change.
And the next holder's `PRAGMA journal_mode=TRUNCATE` first rolled back in the default mode, which gave the journal a new inode.
