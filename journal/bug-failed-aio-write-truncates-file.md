# Bug: A failed asynchronous write truncates another mount's bytes

Found on commit 05c7f69 by an independent test of the mount's contents, by a model. The scripts are in `tests/reproductions/`.

## Symptom

An AIO write from an unreadable buffer cut a file of 1 MiB to the 4 KiB that its mount had last seen (`failed_aio_write_truncates_file`).
Killing an AIO writer did the same (`killed_aio_writer_truncates_file`). A real `ftruncate` after a failed write was refused
(`ftruncate_after_failed_write_gives_estale`).

## Cause

After a failed extending write, `fuse_direct_IO` truncates the file to the kernel's size, with a request that equals an `ftruncate`'s. The
mount refused it only after a write that it had failed itself.

## Fix

A truncation through a handle, to a size that the kernel may have, applies only if it is shown to be no rollback: the caller is in
`ftruncate`, or its call cannot be read and either the handle has never had direct I/O, or the size is below the kernel's at the caller's
request for `security.capability`, which precedes it. Otherwise it changes no size, and fails with `ESTALE` unless the file has that size.

## Tests

The scripts, and `MountAppends.AWriteThatFailsInTheKernelDoesNotTruncateAnotherMountsBytes` for each interface, with and without `O_DIRECT`.

## Cost

A caller that cannot be traced gets `ESTALE` for an `ftruncate`, with `O_APPEND` or `O_DIRECT`, to exactly the size that its kernel last
saw, after another mount has changed it.

## Rejected options and what remains

A trial took the request for `security.capability` as proof of an `ftruncate`. But a write with `O_DIRECT` through the page cache sends it
too.

The first fix trusted a handle that had never had direct I/O. But `fcntl` can set `O_DIRECT` without a request, and the first such write can fail before it reaches
the mount (`fcntl_direct_write_truncates_file`: 4,096 of 8,192 bytes were left). Now no handle is trusted to remove bytes in that way, so the `ESTALE` above applies to
every descriptor after another mount's growth. If the file has the requested size, an empty write sets the mtime. A first version also refused sizes that the kernel had long passed, and so failed a plain `ftruncate` in `user_mount_reads_zeros_after_open`.
