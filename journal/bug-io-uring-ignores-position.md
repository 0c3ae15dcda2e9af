# Bug: Writes through io_uring succeed at the wrong offset

Found on commit 05c7f69 by an independent test of the mount against the kernel's source, and of its recorded faults, by a model. The scripts
are in `tests/reproductions/`.

## Symptom

Three writes at the file position all landed at offset 0 (`io_uring_ignores_position`). An `RWF_APPEND` overwrote another mount's record
(`uring_append_overwrites_records`), left zeros after a truncation (`uring_append_after_truncation`), or landed in reserved space
(`uring_append_lost_in_hole`).

## Cause

Recent kernels send each asynchronous request on a `direct_io` handle through `fuse_direct_IO`, which does not advance `ki_pos`. The appends
had the kernel's [old size](bug-seek-end-under-lock-overwrites.md) as their offset, and the mount took a write that fills a hole for no
append.

## Fix

Only a handle that is opened with `O_APPEND` has `direct_io`. With `O_DIRECT` alone, the generic code advances the position. The exception
for holes is deleted: such a write fails with `ESTALE`. The mount then corrects the kernel's size, so that a repeat succeeds.

Writes through the page cache had two faults of their own, as `O_RDWR` always had on Linux 6.1. A moved append stayed readable at the old
end after its call; its pages are now dropped before the reply. And the kernel unlocks a page before it sends the write, so a read could
cache the old bytes again; `RecentReads` detects that.

## Tests

The scripts, and in `MountAppends`: `WritesAtTheFilePositionAdvanceIt`, `AnAppendByFlagNeverLandsInSpaceThatAnotherMountHasReserved` and
`AReadAfterAnAppendByFlagShowsItOnlyAtTheTrueEnd`. `OverwritesAndDisjointRangesKeepTheirOffsets` expected the guess for `io_uring`, and now
expects the refusal and a successful repeat.

## Cost

In a trial on a loaded machine, writes of 1 MiB fell from 1,450-2,050 to 540-750 a second, and writes of 100 bytes from 35,000-54,000 to
20,000-38,000. Reads on `O_RDWR` are close-to-open, and their pages count towards the 256 MiB of page images.

Mounts that write disjoint ranges through `io_uring`, or for callers that they cannot trace, can get `ESTALE` where the guess was right. The
two requests are equal, and a refusal loses nothing.

The kernel splits a cached append at its first page boundary. That now applies on every kernel to `RWF_APPEND`, and to `O_APPEND` that
`fcntl` has set. Such an append is torn only if its caller cannot be traced and its parts are a quarter of a lease apart. The old bug lost
data on one mount with no fault, which is worse.

## Rejected options and what remains

On a handle with `O_RDWR | O_APPEND`, recent kernels still do not advance the position of `io_uring` reads. The page cache would split every
append of such a handle.
Programs open logs with those flags far more often than they read them at the position through `io_uring`. The mount cannot refuse only the wrong reads:
`fuse_direct_IO` (fs/fuse/file.c) copies `ki_pos` into a local variable, and its request equals that of a read at an explicit offset.
In Linux 7.3.11, `fuse_direct_read_iter` still sends every asynchronous read that way.
A second reading, at mainline commit 2300418, agrees: `fuse_direct_IO` advances only its local `pos`. This read does send a request, but no field of the request or of the reply concerns the position.

## Second fix, undone

A handle with `O_RDWR | O_APPEND` used the page cache if its process had mapped a ring at the `open`, on kernels after 6.12. On User Mode Linux 7.2.7, the script's
three reads gave `aaaa` each before, and the right bytes after. The test machine's 7.3.0 does not have the fault, so the script cannot show it there.

An independent test by a model then showed that any ring, such as a library's, gave plain appends the limits of the page cache: a reader got 1 to 2% of the records twice
(`ring_makes_readers_see_misplaced_appends`). That is worse than the old fault, which therefore stays. Refusing a read that repeats an offset was rejected: a seek back sends no request, so correct programs would fail.
