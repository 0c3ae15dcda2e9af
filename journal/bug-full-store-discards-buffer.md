# A full store discarded buffered writes

**Symptom.** With a full store, SQLite reported an error and then corrupted its database. `disk_error_keeps_sqlite_rollback_applied`,
`disk_error_checkpoints_zeros_from_wal` and `disk_error_leaves_sqlite_locked` showed it once they ran on a store.

**Cause.** A publication that failed with `ENOSPC` ended the lease and discarded the file's buffer. On a local disk, a write that has succeeded stays readable after a later
error. SQLite relies on that: it reads its journal back for the rollback, and checkpoints frames from its WAL.

| Option | Result |
|---|---|
| Revoke the writer's locks with the buffer | Not built. SQLite holds no lock on its journal or its WAL |
| Fail all later reads of the file with `EIO` | Not built. It protects only this mount's readers, and a full disk would need a restart of every program |
| Keep the buffer and the lease, fail flushes and new writes, and try again every 0.5 s | Chosen |

The first version let a refused write block the file's queue, so a user could not even truncate that file. Now a truncation replaces the waiting publications if it cuts off all their changes.
Dropping only some could show other clients zeros in their place. A growth does not wait for space, and a handle that is opened during the last attempt does not get its error.

**Limits.** A truncation that keeps a part of the waiting writes fails, but applies once there is space. The changes are still lost, with an error, when the lease must be released or the client's buffers are full. An unlock of the whole file gives `EIO` while writes wait for space. When that of a range did too, SQLite never sent its last unlock.

**Tests.** The scenarios with a full store in `tests/simulation/contents/file_scenario_test.cc`, and the three reproductions.
