# A stopping mount can print a false diagnostic

Fixed. Found by a run of `mount_test` on [Debian's 6.1.197 under QEMU](mount-races.md#debians-own-61197-after-release-030), by a model.

## Symptom

In one of two runs, `FileLockMount.ALockOutlivesTheFilesName` got all its expected results, but a mount printed `cannot correct the kernel's mode, owner or size of inode 1: no path leads to the
mount's root`. The fixture fails a test for any such line.

## Cause

Without `FUSE_NOTIFY_PRUNE`, each report of a removed file starts `InodeRefresher::start_revalidation`, a detached thread that enters the mount's root, which is inode 1.
If the mount stops meanwhile, that fails, and `run_action` reports it. The kernel then needs no correction.

## Fix

A revalidation prints nothing, because it corrects no inode and the next report repeats it. It also no longer uses up the one diagnostic that a failed correction prints.
`InodeRefresher.OnlyACorrectionReportsAnAbsentMount` failed before. The race with a real unmount was not repeated.
