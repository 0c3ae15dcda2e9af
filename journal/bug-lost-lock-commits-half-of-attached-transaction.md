# Bug: A SQLite transaction on attached databases commits in part after a lost lock

Found by an independent test of the latest fixes, by a model. The script and test is `lost_lock_commits_half_of_attached_transaction`.

- **Symptom.** A mount is paused beyond the lock lease just before SQLite removes its super-journal. The next holder rolls back one database, and the `COMMIT` still succeeds for the other.
- **Cause.** The mount did not know the super-journal's name, so it removed that file without a check of the locks. SQLite ignores the errors of all later calls of that commit (`vdbeCommit` in vdbeaux.c, 3.40.1).
- **Fix.** That removal needs the [confirmed lease](bug-late-commit-destroys-next-journal.md) of every database that the calling process has locked exclusively on the mount. A check of the main one would miss an attached one.
  The leases are confirmed again afterwards, so that a late removal is never reported as a success.
- **Cost.** A `COMMIT` that has applied fails if the lock is lost before that second check, as one on a single database does at its unlock. While a process keeps a lost exclusive lock of an unrelated database, its commits on attached databases fail.
- **Remains** (by reading). The super-journal is beside the main database. If that is on another file system or mount, the mount of an attached database never sees the commit.
- **Open.** An independent test of this fix, by a model, showed that cost, and that each failed commit leaves its super-journal: `unrelated_lost_lock_fails_attached_commits`. The fix stays, because a partial commit is worse. Reading the databases' names from the super-journal was not built.
