# Bug: a SQLite transaction on attached databases commits in part after a lost lock

State: open, and no fix was tried. Script: `lost_lock_commits_half_of_attached_transaction`. Found by an independent test of the latest fixes, by a model.

- **Symptom.** A mount is paused beyond the lock lease just before SQLite removes its super-journal. The next holder rolls back one database, and the `COMMIT` still succeeds for the other.
- **Cause.** `get_database_name` does not know the super-journal's name, so `handle_unlink` removes it without a check of the locks.
- **Untried.** Refusing that removal if the caller has lost the lock of any database. A check of the main one would miss an attached one.
