# Comparing with the kernel

## Running a call as another user

Each call runs on a new thread that unshares its file system context, enters a chroot, and sets its ids with raw system
calls. `setfsuid` alone would keep `CAP_SYS_ADMIN`, and so let every user write `trusted.` xattrs.

`fs.protected_hardlinks` is usually 1. The thread keeps `CAP_FOWNER` for `link`, which lifts only that check. No
capability lifts `fs.protected_symlinks`, so where it is 1 the generator makes no sticky directory world-writable.

## The first generator mostly tested one branch

Counting outcomes on the kernel's side, over four seeds of 4,000 calls, showed 1,080 to 1,814 `EACCES` per seed: one
random chmod near the root closed most of the tree. Only 2 to 7 `remove_xattr` calls succeeded. Now root reopens a closed
directory in 5% of the calls, and xattr calls keep their path 80% of the time: 213 to 275 `EACCES`, and 10 to 17
removals. The test fails if any operation never succeeds or a listed error never occurs.

## Findings

In the first eight seeds on a real cluster, the only difference was a rename of a non-directory onto one of its ancestors
with a trailing slash (4 of 32,000 calls). Linux 7.3 reports `ENOTEMPTY`; Fieldlock reported
`ENOTDIR`, the order of the checks in older kernels, and now reports `ENOTEMPTY`.

An independent review rejected the test's first exception for that case. It accepted `ENOTDIR` from Fieldlock, which
would have hidden a regression, and it would have failed the right answer on an older kernel. Now only the kernel may
report `ENOTDIR`, and only if it reports `ENOTEMPTY` for the same rename without the slash. A separate test requires
`ENOTEMPTY` from Fieldlock on every kernel. The exception has not run on an older kernel.

The test used only paths, and so missed that `readlink` by handle returned an empty target; `ls -l` exposed it. The
audit now also reads every inode by handle.

## What random calls left out

A review against the rules that pjdfstest checks found these gaps. The random test compares no ctime and no directory's link count, and it
cannot tell a current mtime that has advanced from one that has not. It makes no call on a descriptor, and uses no umask, no open flags
but `O_CREAT | O_EXCL`, no bound socket and no path near 4,096 bytes. A given pair of types in a sticky directory occurs only by chance.

`tests/cluster/mount/compare_system_calls.py` enumerates those cases instead. Its first full run differed from ext4 in 12 of 2,768:

| Cases | Difference | Outcome |
|---|---|---|
| 6 | `fallocate` by another user, in a file with setgid and no group execute bit, gave `EPERM` | Fixed. The kernel sends a `setattr` without fields, which the mount took for `chown(-1, -1)`. Such a `chown` now also clears that bit instead of failing, if the caller may write the file and it is open for writing on that mount |
| 4 | An `fallocate` that fails with `EFBIG` has cleared setuid | Left: the bit is cleared before the request arrives. The case now uses a plain file |
| 2 | Opening a device gives `EACCES` | Left, and no longer generated: a mount is `nodev` |

All 2,742 remaining cases, with 15,817 steps, agree on Linux 7.3. pjdfstest itself was not run.
