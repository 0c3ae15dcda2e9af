# Appends that a write request does not describe

## Problem

`RWF_APPEND` through `io_uring` or AIO overwrote another mount's append, and a `writev` of over 256 buffers could be split by one.
Reading `fs/fuse/file.c` of Debian's 6.1.197 and 6.12.124 found three more faults:

- With `FUSE_ASYNC_DIO`, `fuse_direct_io` sends all parts of an asynchronous append at once, so threads of the mount could append them out of order.
- If an asynchronous write beyond the kernel's size fails, `fuse_direct_IO` calls `fuse_do_truncate` with that stale size. That removed
  whatever other mounts had appended. The request equals that of an `ftruncate`, because `update_mtime` (`dir.c`) omits the time for both.
- `RWF_NOAPPEND` appended.

## What the kernel permits

`generic_write_checks_count` (`fs/read_write.c`) replaces the offset of an append with `i_size`. `fuse_send_write` then sends that offset and
`fuse_write_flags`, which is `f_flags` with two sync flags. So an append by flag and a write at `i_size` give the same request, byte for byte.

| Way to tell them apart | Why not |
|---|---|
| Make the kernel repeat the write with a fresh size | No caller repeats a write after `ESTALE`. For `EAGAIN` or a short count, `io_rw_should_reissue` and `io_wq_submit_work` (`io_uring/`) give up in a worker |
| Keep `i_size` current | Nothing precedes the read of `i_size` in `fuse_direct_write_iter`, and a paused mount cannot push a size |
| Report a size that no program would use | `SEEK_END` and `mmap` use it too |
| The lock that `fuse_dio_lock` takes | It is exclusive for both |
| Read the submission queue | Its entry is free for reuse once it is submitted |
| **Read the caller's arguments** | It works for AIO once `FUSE_ASYNC_DIO` is off, because the caller then stays in `io_submit` |

So the right offset cannot be known for `io_uring`, and the write must fail. To keep that rare, `KernelSize` tracks the values that `i_size` may
have. It is a set, because `fuse_change_attributes` discards a reply that overlaps another change, and because a write can be queued with the old
size while a `stat` is answered. It replaces a flag that never reset, with which each later overwrite read `/proc`.

A write that fills a hole is permitted. Mounts that write disjoint ranges do exactly that at their own `i_size`, and appenders leave no holes.

The price is that an overwrite through `io_uring` at exactly an earlier size fails until the file is reopened. `FUSE_NOTIFY_STORE` could retire the
size by raising `i_size`, but only by storing a byte in the page cache, where it could replace a store through a mapping. Not built.

One assumption about time remains. While a file is not open for writing, a size is forgotten 1 s after another thread was told it. That is wrong only
if that thread's reply overlaps each of the two replies of a later `open`, after a delay of a second in the kernel. The first version also forgot a written size at once,
which [lost appends](independent-check.md#faults-found). Since that fix, the assumption applies only to a caller whose arguments cannot be read.

## The bounds of a call

A request ends after 256 pages, and each buffer takes one, so any request of 256 bytes may be a part.

| Option | Result |
|---|---|
| Look at the caller only when a recall arrives | Equal parts of back-to-back calls show no boundary. Not built |
| Read the arguments for each such request | It must wait until the caller sleeps, and fails for `io_uring` |
| **`write_bytes` in `/proc/TID/io`** | 6.12 adds a call's whole size at its start, for every interface. An unchanged value means a further part, and an increase by the request's size a whole call. Otherwise the arguments decide |

6.1 has no such accounting in FUSE. There a `writev` of small buffers through `io_uring` can still be split: its parts and consecutive calls give the
same requests, and the worker has no arguments. No byte is lost.

If the lock is lost between two parts, the next part now fails, and the call returns a short count.
