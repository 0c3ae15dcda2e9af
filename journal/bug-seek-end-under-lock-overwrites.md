# Bug: The kernel keeps an old file size

Found on commit 05c7f69 by an independent test of the mount's contents, of programs on mounts, and of the mount against the kernel's source,
by a model. The scripts are in `tests/reproductions/`.

## Symptom

With correct locking and no fault, appends at `SEEK_END` overwrote 54 of 355 fsynced records (`seek_end_under_lock_overwrites`,
`seek_end_overwrites_locked_appends`, `try_lock_append_loses_records`). Mapped stores vanished after a successful `msync`
(`lock_keeps_stale_size`, `mapped_store_lost_beyond_stale_size`, `link_reply_drops_mapped_store`). Reads were short or had zeros
(`open_misses_closed_append`, `stale_size_beside_shared_locks`, `read_zeros_after_remote_truncation`, `zeros_beside_remote_append`). A
damaged file could not be repaired (`short_contents_block_repair`).

## Cause

The mount assumed that the kernel applies each attribute reply. `fuse_change_attributes` discards one that overlaps a write, an invalidation
or another reply. Locks, page faults and splices ask for no attributes at all. The replies to a setattr and a link are always applied,
however old, and drop dirty pages beyond their size. The one notification that set a size was skipped for files that are open with `O_RDWR`,
and read the file's last byte.

## Fix

- `KernelSize` keeps bounds of the kernel's size that hold whichever replies were discarded. Only a store notification raises the lower one.
- Before the reply to an open, a lock, or a lookup or getattr of an open file, a store raises the size. Its payload is unreadable, so it changes no byte.
- If the size may be too large, or a setattr's reply may still lower it, an open, a lock or a `stat` first makes the kernel send an empty setattr (`InodeRefresher`).
- The reply to a setattr or a link has the latest known size.
- A lock whose file cannot be refreshed fails with `ENOLCK`, and is released.

## Tests

The scripts, `KernelSizeTest`, `MountInode.ALockSetsTheKernelsSize`, `MountInode.ALockWhoseFileCannotBeRefreshedFailsAndIsReleased` and `MountInodeStress`.
`MountInode.RaisingTheKernelsSizeChangesNoDirtyByte` and the first test guard the undocumented order in `fuse_notify_store`.

## Cost

Up to three notifications after another mount's growth, one after a local one, and a thread with a few requests after a truncation.

## Rejected options and what remains

A first trial held a mutex across the store, and stalled: the store waits for a page, whose writeback waits for the reply to a truncation.
It also raised the lower bound at each write's reply, but the kernel raises its size only later, or not at all if the write fails.

The stress test then found a loss in the fix itself, in 7 of 8 runs. A read put another mount's new bytes into the last page while the
kernel's size was still the old one. Linux 7.3 zeroed the rest of that page in place, and the writeback took the zeros for stores. Traces
showed it after each reply that raised the size; that kernel's source was not at hand. Now no reply but a truncation's raises the size of a
mappable file, and such zeros are no stores.

Lowering the size needs `CAP_DAC_READ_SEARCH`. Without it, reads beside a local writer can still return zeros after a truncation on another
mount. `direct_io` for readers would avoid that, but Linux 6.1 then refuses shared mappings, and newer kernels ignore the position of
`io_uring` reads.
