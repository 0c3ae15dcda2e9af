# Bug: A dead writer's bytes or mtime are lost or stay unpublished

Found on commit 05c7f69 by an independent test of the mount's contents, by a model. The scripts are in `tests/reproductions/`.

## Symptom

- `library_change_after_dead_writer`: a mount wrote 1,000 bytes and was killed. After a truncation by the library to 500 or 2,000 bytes, the file had only
  zeros. An mtime that the library had set was replaced at the next `stat`.
- `overwrite_keeps_mtime_after_crash`: an overwrite in place was visible for good, with the old mtime and ctime.
- `reader_cannot_recover_dead_writer`: a mount whose certificate may not write the file read it as empty.

## Cause

A truncation of an abandoned generation invalidated its whole tail, and each recovery set the mtime. Readers looked only at the content file's length.
The steps of a recovery needed write permission.

## Fix

The size group has a `RecoveryState`. A truncation above the written size ends the tail there instead of dropping it, and reads use that tail even before
its recovery. A truncation or a change of the mtime fixes the mtime. Each acquisition and publication records the content file's own mtime, so any other
value shows an unpublished write, whatever the clocks of the hosts. The permission is part of the fix of [chmod_discards_open_writes](bug-chmod-discards-open-writes.md).

## Tests

The scripts, `WriteLock.TruncationsLimitTheTailOfADeadWriterAndKeepTheirMtime` and `MountWrites.AnExtensionByTheLibraryKeepsAPausedMountsWrites`.
`models/write_lock.pml` has the end of the tail. `EveryCloseReportsWritesThatAPausedMountLost` relied on the loss in an extension, and now truncates the byte first.

## Cost

Format 3 of the inode row, longer only while the file has a writer or an abandoned generation. One `statx` for each acquisition, and for each publication that keeps
the lock. A `stat` or `open` now also waits for the publication of another mount's overwrite.

## Rejected options and what remains

Comparing the content file's mtime with the published one depends on two clocks, and on NFS it is always later. A data directory with coarse timestamps hides an overwrite
within one tick of the previous publication's last write; the mtime is then early by that tick, unless it was set in between.
