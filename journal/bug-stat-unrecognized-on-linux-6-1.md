# The mount did not recognize a stat on Debian's Linux 6.1

Found by a run of `mount_test` on [Debian's 6.1.197 under QEMU](mount-races.md#debians-own-61197-after-release-030), by a model.

## Symptom

A write through `io_uring` at an end of the file that another mount has moved fails with `ESTALE`, and is documented to succeed after an `fstat`. On that kernel
it failed again. No byte was wrong.

## Cause

A stat repairs the mount's knowledge of the kernel's size with an empty setattr. That takes the inode's lock, which other senders of a getattr may hold, so the
mount first reads `/proc/TID/stack`. It looked for `fuse_getattr` or `vfs_getattr`, and in this build both end in tail calls. A minimal FUSE server in the guest showed
`fuse_do_getattr` directly above `vfs_statx`, for `stat`, `fstat` and `statx`.

So every stat had an unknown call site. By reading, each stat of a directory on a mount by root also polled that stack until `max_stack_wait`, and counted as a possible `chdir` and path walk.

## Fix

`parse_call_site` also accepts `vfs_statx` or `vfs_fstat` as the direct caller of `fuse_do_getattr`. Further down the stack they prove nothing, because a stat's path walk
sends getattrs too. It has no cost.

## Tests

`CallSiteTest.AStatIsRecognizedWithoutTheFramesOfTailCalls` has those stacks. On that kernel, both `io_uring` cases of `MountAppends.OverwritesAndDisjointRangesKeepTheirOffsets`
failed before the fix, and pass after it.
