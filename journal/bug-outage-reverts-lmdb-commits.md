# Bug: An outage makes LMDB lose synced commits

Found by an independent test of the mount's fixes, by a model. The script is `outage_reverts_lmdb_commits`.

- **Symptom.** Keys 1 to 4 were committed around an outage beyond the timeout, and only 1 and 2 existed.
- **Cause.** [As for SQLite's index](bug-failed-writeback-tears-wal-commit.md), the page of a failed writeback was dropped. `lock.mdb` then had an older transaction id.
- **Fix.** The mount also retains the pages of a locked file that is named `lock.mdb`. The first version also took `*-lock`, the name with `MDB_NOSUBDIR`. An independent test by a model showed that such a file of another program
  then overwrote the next holder's synced stores after a lost lock (`retained_page_overwrites_next_holder`), so that name was dropped.
- **Second fix.** A file named `*-lock` counts too, once a writeback of its first page has started with `MDB_MAGIC` (`mdb_env_setup_locks` in mdb.c, LMDB 0.9.24). The test is `failed_writeback_reverts_lmdb_commits`,
  which makes the content file immutable instead of waiting for a timeout. With `MDB_NOSUBDIR` it lost keys 3 and 4 before this fix. The tests now need `liblmdb0`.
- **Rejected** (by reading). Retaining the pages of every mapped file. They would hide other mounts' later writes, also under a file lock, and their next writeback would overwrite those. Their memory has no bound.
- **Remains.** Other programs that use a file as shared memory, and stores that the data directory loses after their writeback.
