# Bug: SQLite in WAL mode on two mounts silently loses commits

Found on commit 05c7f69 by an independent test of the mount's recorded and suspected faults, by a model. The script is
`tests/reproductions/sqlite_wal_loses_commits.py`.

## Symptom

With each `pwrite` of one mount delayed by 20 ms, 55 of 143 committed rows were missing, and `integrity_check` passed. Without a delay no row was
lost in 11 runs, but 4 of them saw `database disk image is malformed`.

## Cause

SQLite reads its index, the `-shm` file, through a shared mapping without a lock. An unlock writes that mapping back page by page, so the other mount
could see a new header with an old hash table. The locks of the index also guard the database and the `-wal` file, whose cached pages no such lock drops.

## Fix

One mount at a time uses an index (`wal_index.h`). Each connection holds a shared lock on its byte 128, which the first takes exclusively. A mount now
grants that shared lock only beside a local holder whose lease is confirmed, checked before and after the grant. SQLite repeats a refused lock for 10 s, and
then fails with `locking protocol`; the mount logs the reason. The first holder on a mount refreshes the database and its log, because it may have
read them while it waited, and a holder publishes them before it unlocks.

## Tests

`sqlite_wal_takes_turns` checks the refusal, and that a waiting connection sees a checkpoint. The first script runs for 40 s, and so by hand.

## Cost

A connection that stays open on one mount excludes all others. Another program that locks exactly byte 128 of a file named `*-shm` must take it exclusively first.

## Rejected options

- An atomic writeback would leave the stale pages of the other two files.
- Listing the holders after the grant misses a holder that has just died: its half-written index would be used without a reset.
- Refusing the open of a `-wal` file would also stop `cp` and `rsync`.

## A paused mount

An independent test of this fix, by a model, paused a mount beyond its lock lease inside a transaction (`paused_mount_overwrites_sqlite_wal`, which is the test). It then wrote over the
next mount's log, and 20 of 21 commits were lost: SQLite never locks the `-wal` file, so no lost lock covered that write. Now each read, write, truncation and sync of the database or its log
confirms the locks that its process has on the index. Their loss lasts until the close, because SQLite ignores the error of an unlock.
