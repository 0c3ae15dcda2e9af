# Races between the kernel's state and the cluster's

The kernel decides parts of a system call from replies that another client can outdate. This entry has the faults of that kind that remained after the
[fifth check](independent-check.md#fifth-check). Unless stated, the tests ran on Linux 7.3, at a load average of 40 to 180 on 32 cores.

## Two equal renames

The first fix recognized a rename by the caller's stack. A mount for one user has no stacks, and there the fault occurred 11 and 13 times in two runs of 60 s.
A review of that fix found two more gaps: a caller that had not slept within 200 µs had no stack either, and User Mode Linux names the frame `sys_renameat2`.

| Option | Result |
|---|---|
| `/proc/TID/syscall` alone | Yama can forbid it, and it does not tell a rename's source from its target |
| Give the target another node id | Two kernel inodes for one open file, FIFO or directory. Not built |
| Raise the target's generation | The kernel marks the old inode as bad, which fails its open files. Not built |
| Probe the directory's lock | A waiting writer looks like a rename. Not built |
| **Two consecutive lookups of a thread that find one inode** | Nearly every other call ends with another request, so only a rename and a few failing calls give that pattern |

One `ESTALE` is too few: it only drops a stale dentry of the target, and the kernel looks again. With two, an `open` has no attempt left. So the mount first reads the
caller's system call where it may. A table of the kernel's dentries would remove that [limit](../docs/reference/limits.md#renames-through-a-mount), and was not built.

## A rename that loses the race twice

The kernel repeats a call once, so the `ESTALE` above reached programs. In 96 cases of 2 s, one mount exchanged, replaced or renamed a file, symlink or directory in a loop.
A second one ran `stat`, `open` and `read`, `chmod`, `utime`, `truncate`, xattr calls, `O_CREAT`, `link`, `unlink` or one of the three kinds of rename on that name.
`ESTALE` was the only errno besides `ENOENT`, `EEXIST` and `ENODATA`, which ext4 also gave.

| `ESTALE` of | Before | After |
|---|---|---|
| Renames, mounts by root | 73 of 28,843 | 0 of 27,469 |
| Renames, mounts for one user | 211 of 35,703 | 0 of 35,456 |
| Other calls, both kinds of mount | 2 of 65,975 | 3 of 71,121 |

The last row is `O_CREAT` of a symlink that is renamed back and forth in one directory: 3 of 84 such calls in the second run. It remains a limit.
A `link` of a file that is replaced in a loop gave `ENOENT` in 153 of 287 calls, and on ext4 in 21 of 10,219.

| Option | Result |
|---|---|
| Answer the target's lookup with `ENOENT` | Right for all but an exchange, which the kernel then fails |
| Answer with the source's current inode | For a directory the kernel must move a dentry, under locks that forbid it. Not built |
| Always answer with a placeholder | `RENAME_NOREPLACE` would give `EEXIST` for names that never existed together, and an `open` could get the placeholder. Not built |
| **`ENOENT`, or a placeholder for an exchange, if the lookup is certainly the target's** | The table above |

A mount for one user gets that certainty from the caller's paths. The first version still failed up to 14% of a case's calls, because the mount point had the target's name.
That ambiguity now counts only for directories and symlinks, and the second run had other mount points. The three new tests failed before the change on both kinds of mount.

## A directory that was moved elsewhere

An independent review found that 8 of 40 stats of a moved directory failed with `ESTALE` beside two threads of unrelated renames. `__d_unalias` only tries its locks,
and those threads passed the lock to each other. These are runs of 20 to 25 s of that review's check, in which a client exchanges an ancestor every 20 to 600 ms.

| Change, each with the earlier ones | `ESTALE` | Calls over 1.5 s |
|---|---|---|
| New renames wait for a move | 16 | Not counted |
| They also wait for the repeated call's walk | 0 | 131 |
| No move within a lookup | 73 | 0 |
| A move back counts as a move | 22 | 0 |
| **A walk confirms only the inode that it reached** | 1, for a move during the call | 0 |

The second row's waits were an older fault, which had hidden the others by slowing the callers. After a failed revalidation the kernel looks the name up again, the mount
began the move in that lookup, and the move waited 2 s for it. Since the first row, all renames waited too. A fixed delay of renames was written for the second row, and
dropped before any run, because a loaded machine exceeds any short delay.

The test with two moved directories on one path then still failed 22 of 70 runs under AddressSanitizer, at a load average of about 70. A rename that had finished its
walks, but had not yet taken its lock, let the first move pass and then blocked the second. The repeated call now first waits for such renames, and 100 of 100 runs passed at that load.

It failed once more at a load average of 200. A review found that the walk's 0.5 s also ran during that wait and the first move. After a slower move the delayed renames
continued, and the restarted walk did not wait for them, because it kept its sequence. Now the 0.5 s start after the move, and an expired walk gets a new sequence.
The test passed 60 of 60 runs in a release build; that load was not repeated. A timeout that restarts at each request was rejected: a loop of `readlink` would delay renames indefinitely.

`TimeoutsDoNotAddUpBehindALockInTheKernel` also failed at that load. Beside 22 mount tests, at a load average of 48, its calls took 4.1 to 4.6 s of the permitted 16 s in 7 runs.
By the code, a thread that needs over 1 s from a scan of `/proc` to its request gets a new timeout, and the test fails only after several of those.

## A watch during a failing create

The kernel sends a failed `open`'s close event before its release request. So the permission check of a new watch waits for that request, or for the create's success.
The check for watchers and the registration of a create now share a lock.

## Zeros in a growing file

`fuse_change_attributes` raises `i_size` before it drops the last page. A reader beside a thread of stats got 281 zeros during 300 remote appends.

| Option | Result |
|---|---|
| Direct I/O for readers | Each small read would be a request. Not built |
| Invalidate before the reply | The kernel then discards the reply's size, which breaks close-to-open consistency. Not built |
| **Invalidate, and raise the size by storing the last byte** | No zeros, also on User Mode Linux 6.1. It is skipped while a page may be dirty |

## A stat beside a truncation

One stat in 33,398 calls had a size that another client had already seen replaced, while the truncation was returning on the same mount. Four threads of `fstat` then got the old size with the new
mtime in 8 of 737 truncations, and a second mount never did. The mount's replies take both from one group, so the kernel is the likely cause; its source was not at hand.
A getattr now waits until the truncating thread has left `fuse_do_setattr`, and 637 truncations gave no such pair. The guess that every stat before then is wrong was false:
delaying that thread by a time slice gave 1 pair in 100.

## `RWF_NOAPPEND`

Since d138eb5 the mount remembers expired sizes, and took a write with `O_APPEND` at any of them for an append. It now reads the caller's arguments first. So each append
whose offset is not the true size reads `/proc`; that cost was not measured.

## Linux 7.3 and 6.1

The mount's tests passed on 7.3 without a change, and `compare_system_calls.py` found no difference from ext4 in 2,742 cases. User Mode Linux 6.1 has no `/proc/TID/syscall`, so
the renames of a mount for one user, and writes that may be appends, meet the documented limits for callers that cannot be traced. Its tmpfs has no user xattrs, which fails
`ChecksPermissionsAsALocalFileSystem`. Twelve such guests passed 118 tests in 95 s with one core each, and 46 in 110 s without `taskset`.

A create took a third call there, and blaming User Mode Linux for that was wrong. Debian's own 6.1.197 under QEMU did the same, and **never overlapped concurrent creates**. Both kernels inline
`may_o_create` into `path_openat`, which the mount took for another check. It now accepts that frame. If a kernel inlined `may_open` there too, a further getattr would still precede the next lookup.

Under QEMU, before that fix, 149 tests passed and 5 were skipped. After it, 32 of the 34 tests of creates passed, as did the fault model's first seed, SQLite, the enumerated calls and the equal renames. These remain:

| Test | Result on 6.1 |
|---|---|
| `AFileTakesTwoCallsAndItsRenameTwoMore` | Passes on User Mode Linux. Under QEMU's emulation, 3 of 4 runs had a round with two more calls. The cause was not found |
| `AFileThatAnotherMountTruncatedAndRemovedStaysUsable` | Failed 2 of 11 runs on User Mode Linux, reading `aby` for `abxy`. [The next section](#appends-before-a-removal) has the likely cause; that kernel was not run again |

### The fixes after release 0.2.0 on User Mode Linux 6.1.176

All 34 scripts of the old size, the old mode, failed and misplaced writes, mapped stores, disk errors, guessed lookups and false `EAGAIN` pass. 29 did on release 0.3.0 with `run_on_linux_6_1.sh`.
Four need `O_DIRECT`, `fallocate` modes or loop devices, and `fallocate_reverts_chmod` exceeded that script's 115 s. Those five passed on a later build, in a guest with `loop.ko`, ext4 under `TMPDIR` and more time.
So did the scripts of [cached names](bug-dentry-removal-hits-new-name.md) and [submounts](bug-submount-lost-after-rotation.md).

In such guests, 158 of the 208 tests of `mount_test` passed, including `Mount.AgreesWithTheKernel`, and 11 were skipped. The output of one or more tests in each row was read. No failure led to a fix.

| Tests | Failure | Cause |
|---|---|---|
| 26 of writes and truncations, with both seeds of the fault model | The mount refuses the call | This kernel has no `/proc/TID/syscall`, so every caller meets the limits for one that cannot be traced |
| 6 of `AppendsOfManyBuffersStayWholeBesideStats` | A torn append | The same, before Linux 6.12 |
| 4 of `MountRaces` on a mount for one user | `ESTALE` | The same |
| `APausedHolderGetsEioUntilItUnlocks` | It hangs in a `close` while its mount is stopped | Probably the same: a refused write throws before the test resumes that mount |
| `AFatalSignalEndsACallThatWaitsForTheCluster` | Its wait for `/proc/PID/wchan` expires | That file does not show the request there |
| `AReadWaitsForNoCloseOfAnotherFile` | The write ends before the read | `fuse_flush` (fs/fuse/file.c, read in Debian's 6.1.197) takes the inode's lock, so the test's closes wait for that write |

### Debian's own 6.1.197 after release 0.3.0

That kernel has `/proc/TID/syscall`. The package was `linux-image-6.1.0-61-amd64`, in guests of `tests/reproductions/run_under_qemu.sh`: software emulation, ext4 under `TMPDIR`, and one core each, except for
the first few tests. So races between cores were hardly tested. The host's 32 cores had load averages of 60 to 220. A short test took about 20 s. The time limit was 200 or 300 s, and 700 s for a few repeats.
Each result is the latest run, on a build from 0a949c73 to 492f0952. Real hardware was not run.

| | Passed | Skipped | Time limit | Other | Not run |
|---|---|---|---|---|---|
| 208 tests of `mount_test` | 163 | 14 | 5 | 1 | 25 |
| The 34 scripts above | 32 | | 1 | 1 | |
| 65 newer scripts that use a mount | 29 | | 8 | 10 | 18 |

The tests of writes and truncations pass, as do both seeds of the fault model, `APausedHolderGetsEioUntilItUnlocks` and `AFatalSignalEndsACallThatWaitsForTheCluster`.
Most of the 25 tests that were not run are of `DataDirectoryTest`, and of `MountRaces` for all users.

| Test or script | Result | Cause |
|---|---|---|
| `OverwritesAndDisjointRangesKeepTheirOffsets` through `io_uring` | `ESTALE`; passes now | [The mount did not recognize a stat](bug-stat-unrecognized-on-linux-6-1.md) |
| `AppendsOfManyBuffersStayWholeBesideStats` through `io_uring` | A torn append; skips now | The documented limit before Linux 6.12. The test checks whether a write raises `write_bytes` |
| `AReadWaitsForNoCloseOfAnotherFile` | Failed; skips now | The inode's lock in `fuse_flush`, which the test sees in the closing thread's `wchan` |
| `Mount.AgreesWithTheKernel` | Failed twice at call 356 of seed 0; [passes now](bug-reference-kernel-permits-security-xattrs.md) | The reference is too permissive: this kernel lets uid 1000 set `security.a` on ext4, and Fieldlock gives `EPERM`. So does ext4 after a boot without `bpf` in `lsm=`. The test did not finish in such a guest |
| `ALockOutlivesTheFilesName` | Failed 1 of 2 runs | [A false diagnostic](bug-diagnostic-at-unmount.md) |
| `ConcurrentCreatesOfOneNameOpenOneFile`, `DamagedContentsAreAViolation` | Each failed 1 of 2 runs | Unknown, because the assertions were not kept. The servers' logs show shards that lost their leaders |
| `moved_cached_append_spins_until_timeout` | `EAGAIN` in 1 of 2 runs | Probably its timeout of 8 s: an append took 4.1 s in the other. It passes on User Mode Linux |
| `AStatBesideATruncationHasTheSizeOfItsMtime`, `EnumeratedCallsAgreeWithTheKernel`, 3 of `MountRaces` for one user, `fallocate_reverts_chmod`, 8 newer scripts | Time limit | Probably emulation, but a hang is not excluded. Given more time, `MountInodeStress` passed in 345 s and `AppendsStayWholeInEveryOpenMode` in 542 s |
| `create_reports_eagain_after_commit`, 2 newer scripts | The mount does not start | Their timeouts of 0.2 to 1 s are too short there. The first passes on User Mode Linux |
| 2 newer scripts | The cluster is not ready in time | Probably servers that a stopped test had left in that guest. Use a new guest after a timeout |
| `disk_error_keeps_sqlite_rollback_applied` | SQLite reports an I/O error, twice | Probably its `UPDATE` outlasts the second before the mount syncs |
| `full_disk_corrupts_sqlite_wal_commit`, `outage_reverts_lmdb_commits` | No verdict | A missed race, and no `liblmdb0` |
| 3 newer scripts | `FAIL` | They are in `expected-failures.txt` |

## Rates after these changes

Commit dc66fa6, 16 servers on one machine of 32 cores. The second and third runs of both commands ran beside each other, the reproduction scripts and compilers.

| Run | `scripts/measure-scans 'ls -l big'`, target 25 s | `scripts/measure-mounts 1:300:20`, target 250 files/s |
|---|---|---|
| No other work | 14.6 s | 299 files/s, all jobs complete, job p99 170 ms |
| Load average 34 | **37.4 s** | 298 files/s, all jobs complete, job p99 2,114 ms |
| Load average 44 to 48 | **29.7 s** | **226 files/s, 80.3% complete** |

No run had a violation. The earlier code was not measured beside them.

## Appends before a removal

`aby` needs no race. A mount that opens the file after the truncation, and makes no call until the other has appended and removed it, read `ab`, and appended after that, on every run.
In the earlier test the first mount's reclaimer can learn the truncated size likewise. An orphan kept the size that its mount saw last, and only a shorter content file lowered it.

A mount now takes the content file's length when it finds the inode removed. The first fix did so only for a valid tail, and failed the new test, because a truncation
is trimmed later. Bytes beyond an invalid tail may be truncated ones, so they count only if the content file has changed since the mount saw that truncation.

## Exchanges of directories under load

At a load average of 90, `ConcurrentExchangesBetweenDirectoriesSucceed` failed 26 of 60 runs with `ESTALE`, and the seventh check saw 3 such errors in 1,895 calls. A log of the mount's lookups showed two faults.

- When the kernel had moved a dentry by itself, the deferred move ran at the rename's permission check, under its locks. Its walk could block until its timeout, and then continued beside the rename.
- A rename updated the directory table by name, but another thread's lookup, such as that walk's, may have bound the name to another inode. The table then had the wrong parents, and the next failure of the kernel was unforeseen.

A rename's check now skips the move, and the table takes the inodes of the renaming thread's own lookups. 80 of 80 runs then passed at a load average of 120. A harder variant, with a thread that resolves one of the names
in a loop, **still failed 1 of 32 runs** of 200 exchanges. A move that is confirmed after a later rename is the suspect. That variant is a documented limit, and not a test.

A review then found that a target's lookup which the mount answers without a call was not recorded, so the table could take the inode of an earlier call. It also showed a cost of the fix for
appends: bytes that were appended, truncated and removed before the mount's next call now appear. The file did have them, and only a record of the removed inode's size would exclude them.

## Sporadic extra calls

In one run of all release tests, both variants of `AFileTakesTwoCallsAndItsRenameTwoMore` failed in the same minute. Each had one round of 40 with extra calls: 7 for 4, and 3 for 2. Twelve further runs on an idle machine passed.
A stall that cost the mount its grants or moved its session would explain that, but the cause was not found. The test is unchanged.

## Renames and link counts in detail

If the lookups of the source and the target find one inode, the kernel takes them for hard links, and reports success without a request. Another client may
instead have renamed the inode between the two. So when two consecutive lookups of a thread find one inode under different names (`rename_sources.h`), the mount looks the
first name up again. If both names are links of that inode, it answers normally. Otherwise:

| The second lookup is | Answer |
|---|---|
| A rename's target | `ENOENT`. The kernel sends the rename, and the cluster decides it |
| The target of an exchange, or of a rename with unknown flags, whose source exists | A **placeholder**: the inode's attributes under a new number. The kernel sends the rename, which has only names. The next lookup of the name replaces the placeholder |
| In another system call, by `/proc/TID/syscall` | The inode |
| Unknown | `ESTALE`, twice at most, because the first may only drop a stale dentry. The kernel repeats the call once |

On a mount by root, a permission check precedes every lookup but a target's. A mount for one user compares the two names with the paths in the caller's memory
(`rename_call.h`). That fails if it may not trace the caller, for a 32-bit caller, if the target is a directory or symlink whose name is also an earlier component of either path,
or if the two names are equal and either path has no other.

The kernel cannot move a directory's dentry to another parent under a rename's locks. So in a repeated rename, a mount by root also answers with a placeholder for such a source or target.

The kernel decrements its link count after the reply to an unlink or a replacing rename, and refuses to link an inode whose count is 0. So for an inode with further links, the mount makes the
kernel discard the attributes of other replies, until the caller's next request or for 1 s after the reply (`pending_unlinks.h`).
