# Bug: On a full NFS data directory, close succeeds for lost bytes

Fixed. Found by an independent test of the mount on Linux 6.1, by a model. Commit 05c7f69 has it too. The script is
`tests/reproductions/full_nfs_publishes_lost_bytes.py`.

## Symptom

The NFS client wrote an append back to a full server. The next write gave `ENOSPC`, and `close` returned 0. All later reads and writes of the
file gave `EIO`, also for its fsynced bytes.

## Cause

NFS reports a failed writeback once for each descriptor, and can do so as the error of a later `pwrite`. `WriteLock` took that for a failure of
only that write. Its next flush and sync succeeded, so it published a written size beyond the content file's length.

## Fix

After a failed write or allocation, the mount syncs a second descriptor that was open before the first write, and compares the length. A failure of
either discards the unpublished writes, so `close` and `fsync` fail. Discarding them after every error would lose accepted writes on a full local disk.

A file's first bytes are published at `close` after only a flush, which misses an error that another descriptor has reported. They are now synced if
the file has had an error since they were written.

## Tests

The script, by hand. `failed_write_hides_lost_writeback` imitates the loss without NFS, and so covers only the comparison of the length.

## Cost

A sync after each failed write that follows unpublished ones.

## Removed files

Their `fsync` checked nothing. It now flushes the content file and compares its length, as does a failed write. The test is `removed_file_hides_lost_writeback`.
A lost overwrite that only a later write's error has reported stays unnoticed by `fsync`.
