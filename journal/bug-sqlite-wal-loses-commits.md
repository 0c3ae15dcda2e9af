# Bug: SQLite in WAL mode on two mounts silently loses commits

State: open. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `sqlite_wal_loses_commits`

SQLite in WAL mode on two mounts loses committed transactions with no error.

- Observed, with each `pwrite` of one mount delayed 20 ms (a loaded data directory): `55 of 143 committed rows are missing; errors: {'database is
  locked': 868}; integrity_check: ok`; then 64 of 178, and 61 of 162. With 3 ms: 11 of 246, and 14 of 322.
- Without any delay there was **no loss** (11 runs of several workloads, 4,866 commits), but `database disk image is malformed` in 4 of them,
  up to 49 times in a run where the mount shared its core with busy processes.
- Repeats: 3 of 3 at 20 ms, 2 of 2 at 3 ms. Control (both processes on one mount, same delay): PASS.
- Cause (write order confirmed by strace; the rest is inferred): an unlock writes a mapping back one page at a time, in ascending order
  (`publish_writes`, lock_operations.cc:61; `write_back_pages`, open_file_io.cc), and can give up the write lock between pages. The other mount sees
  the new WAL header (page 0) with the old hash table (pages 4 to 7), caches an old database page under the new header, and later commits on top of it.
- Same mistake elsewhere (guess): any lock-free reader of a shared mapping that relies on the order of stores.
- Found by an independent test of the mount's recorded and suspected faults, by a model that wrote none of the code.
