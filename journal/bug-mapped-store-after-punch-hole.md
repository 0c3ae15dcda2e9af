# Bug: Mapped stores are lost although msync or close succeeds

Found on commit 05c7f69 by an independent test of the mount's contents, of its recorded faults, and of programs on mounts, by a model. The
scripts are in `tests/reproductions/`.

## Symptom

Stores were lost after a punched hole (`mapped_store_after_punch_hole`), when repeated after `ENOSPC`
(`mapped_store_repeated_after_enospc`), and at a truncation of a large file (`mapped_store_lost_at_shrink`). After an outage or a full disk,
a reader's `close` took the only error (`mapped_store_lost_in_outage`). A late writeback replaced the mtime of `futimens`
(`mapped_write_overrides_utimens`).

## Cause

A writeback writes the bytes that differ from the page's image, and the image differed from the kernel's clean page. A failed writeback
raised no error count, and `fuse_flush` reports it once. That `close` also sent no request, so it published nothing and released no lock.

## Fix

An image changes only after its writeback has succeeded. The pages are dropped after a hole is punched, after a failed write, and before a
change of times. A truncation keeps the image of its last page. A failed writeback is answered as a success, and raises the file's error
count. So `msync`, `fsync` and `close` fail on every descriptor that was open for writing, and a reader's `close` does not.

## Tests

The scripts, `PageImagesTest`, `MountInodeStress` and `MountInode.AFailedWritebackFailsEveryWriterAndItsCloseStillUnlocks`.

## Cost

The error lasts until the descriptor is closed. `syncfs` no longer reports it.

## Rejected options and what remains

A writeback could wait until an outage ends, but any `close` on that mount would then wait beyond its timeout. Dropping the pages before a
truncation would deadlock, because the kernel holds back their writeback until its reply.
