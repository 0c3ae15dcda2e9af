# Bug: Fsynced bytes are unreadable after a power loss

Found on commit 05c7f69 by an independent test of the mount, by a model. The scripts are in `tests/reproductions/`.

## Symptom

After an append without `fsync` and a power loss of the data directory, the file's fsynced record gave `EIO`, as did an SQLite database with
an open transaction (`fsynced_bytes_unreadable_after_power_loss`).

## Cause

A publication journaled a written size whose bytes were only in the page cache. The content file was then too short, which fails reads of
its last page and all writes.

## Fix

Bytes that extend the written size are synced before their publication, and after each 16 MiB, so that a recall waits for little. A reader
that publishes for a dead writer syncs too. Only the `close` that publishes a file's first bytes skips the sync: that file has no synced
byte to lose.

## Tests

The script.

## Cost

An `fdatasync` in each such publication, and in each turn of the write lock among appenders. Large writes run at the speed of the disk. A
disk that stalls for a lease can cost a writer its lock, and the next one a copy.

## Rejected options and what remains

Recording the synced size in the cluster would cost no sync, but a short content file could then not be told from damage. A new file that
was closed without `fsync` can still give `EIO` after a power loss.
