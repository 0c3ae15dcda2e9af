# The mount and the kernel's own state

The kernel keeps permissions, dentries, inodes and locks of its own between a program and the mount. Each gave wrong
results in 0.1.0. Functions named here were read in Debian's `linux-source-6.1` (6.1.197). The tests ran on Linux 7.3 and,
where stated, on User Mode Linux 6.1.176. This file replaces "Who checks permissions" and "Replacing a name under a
reader" in [mount.md](mount.md).

## Permissions

A user could hard-link root's 0600 file and watch a 0700 directory. Without `default_permissions`, `fuse_permission`
(`fs/fuse/dir.c`) permits everything but `access`, `chdir` and `execve`, without a request. That disables the checks of
inotify, fanotify, `connect` and `safe_hardlink_source`. `fuse_change_attributes_common` also hides the sticky bit, on which
`may_follow_link` and `may_create_in_sticky` (`fs/namei.c`) depend. And on 6.1 and 6.12, `fuse_dentry_revalidate` treats every
error of a lookup except `ENOMEM` and `EINTR` as an invalid dentry. So one user's `EACCES` unhashed it and unmounted what was
beneath it.

With the option, the kernel sends a getattr for each directory on a path, and it equals that of a `stat`, which needs a gather.

| Option | Result |
|---|---|
| Check in the mount | inotify sends no request, and an `O_PATH` descriptor avoids even the lookup |
| Gather for each getattr | Every path on every node would gather the root and the hot directory. Not built, except as the fallback below |
| A nonzero attribute timeout | `stat` would use it too, which breaks P2 after a pause |
| `/proc/TID/syscall` | A `stat` of `a/b` sends both kinds of getattr in one system call |
| **`/proc/TID/stack`** | It shows `fuse_permission` or `fuse_getattr`. Opening it took 4.6 µs, and reading four frames 7.1 µs |

The stack is no stable interface, so only a positive match skips the gather. An unreadable stack or a renamed function
costs time, not correctness. `OnlyAStatGathersADirectorysStatistics` notices either.

A `stat` of two components is now five requests instead of three. Medians of one process in µs, with three servers, in
alternating runs at a load average of 103 to 117 on 32 cores. The new build is `-O2` and has other changes too:

| Call | 0.1.0 | Now |
|---|---|---|
| Cached `stat` (1,500 calls) | 99, 98, 100 | 250, 189, 242 |
| Create and close (150 calls) | 3,046, 4,103, 3,010 | 4,479, 4,556, 4,838 |

In return the differential test lost both of its exceptions. `ChecksPermissionsAsALocalFileSystem` also ran on 6.1 with all
four `fs.protected_*` settings on, and differed only in that its tmpfs has no user xattrs.

A mount for one user keeps the old mode. Without root it cannot read stacks, and a user's certificate replaces the uid, so the
kernel would check the wrong user. Squashed root has that problem too: the kernel permits it everything. So the mount fails
the permission getattr of a directory that is closed to it, which drops no dentry.

A lookup that times out would also unmount on 6.1. For a cached directory the mount therefore answers `EINTR`.

## `..` and getcwd

Both come from the dentry tree; `getcwd` (`fs/d_path.c`) calls no file system. FUSE can invalidate a dentry, which leaves
its parent pointer, but has no notification that moves one. A lookup of the new name does (`d_splice_alias`, `fs/dcache.c`).
So the mount walks the new path through its own mount point.

- The permission getattr precedes each `..`. The mount compares parents there, and moves the dentry before it replies. So
  `..` is exact, also after a pause.
- No request precedes `getcwd`, so it cannot be exact. At mainline commit b1c8e20, the system call only joins the names of the dentries (`prepend_path`), under `rcu_read_lock`.
  The mount checks `/proc/*/cwd` twice a second. Checking every cached
  directory instead would overflow the client's cache after a `find`.
- `__d_unalias` only tries the rename lock, and fails with `ESTALE`. So a lookup does not prove a move, and `DirectoryTable`
  keeps a confirmed and a latest name. It also follows that a `rename` of a directory that was moved elsewhere blocks its own
  lookup. The mount moves the dentry between the kernel's two attempts.
- A process that waits for its own mount cannot be killed: `request_wait_answer` (`fs/fuse/dev.c`) waits uninterruptibly for
  a request that was read, and the waiting thread keeps `/dev/fuse` open. So the walking thread has its own descriptor table.

## Removed inodes

The kernel repeats a call once after `ESTALE` (`do_filp_open`), so two replacements in a row failed it. Keeping removed inodes
in the cluster would cost a commit for each open. Instead `NodeTable` keeps what each lookup returned until the kernel forgets
the inode, and the call takes effect at its lookup. Xattrs can be large, so they are copied only before a removal through this
mount, and by lookups for 10 s after a call has missed them. Another mount's orphan shows the last attributes that mount saw.

## Renames behind a paused client

`lock_rename` (`fs/namei.c`) holds one mutex of the whole mount during a rename between directories. My first guess was that
nothing could be done. But `do_renameat2` unlocks after `ESTALE` and walks the paths again, without locks.

| Option | Result |
|---|---|
| Answer `ESTALE` with the rename in flight, and replay its result | If the second walk fails, an applied rename is reported as failed. Not built |
| Take an explicit lock first | Two more commits for every rename, and it recalls no name. Not built |
| **`RecallPolicy`** | The server gives up after 100 ms with nothing changed. The mount answers `ESTALE`, waits for the recalls in the first request of the second walk, and renames in the second attempt |

With one mount paused, the unrelated rename took 27 and 28 ms, and the blocked one 1.5 and 1.3 s. A rename that does not wait
costs the server one timer.

What remains: a create or an unlink waits under its directory's lock, and a rename that needs that directory then waits under the
mutex. A resent rename cannot give up, because another copy may apply. A second attempt cannot either.

## Timeouts and signals

Each request has one deadline for all its calls and locks. `request_wait_answer` sends one interrupt for the first signal,
fatal or not, and none for a later `SIGKILL`. Ending a mutation for a handled signal would report `EINTR` for a change that may
apply. So the mount ignores interrupts and reads the caller's pending signals every 100 ms. Ten killed callers in an outage were
gone 0.6 s after their calls, 0.1 s after the signal.

A thread that waits for an inode's lock in the kernel has sent no request, and no signal ends that wait. To shorten every timeout
after one has expired would fail calls to healthy shards. So `BlockedThreads` records which threads are in state D when a request
times out. Their timeouts run from then, which limits a queue of any length to about two timeouts.
Without it, 24 calls of `fchmod` with a timeout of 2 s took 48.0 s.

## The resulting behaviour in detail

When a program looks up the entries of a directory that it has listed, in the order of the listing, of names or of inode numbers,
the mount **prefetches** the attributes of the next 16 to 256 into that cache. `scripts/measure-scans` times such programs.

`st_ino` is the same on all mounts, and survives restarts and restores. It is a permutation of the number that `fieldlock stat` and the libraries use. A directory's link count is 2 plus its subdirectories, and its size is its count of entries. `stat` of a directory
gathers its statistics; passing through it does not. To tell the two apart, a mount by root reads the caller's
`/proc/PID/stack`. Where it cannot, it gathers for both, which is much slower.

### Permissions

On a mount by root, the kernel makes the checks of a local file system, including those of ACLs, `inotify` and the
`fs.protected_*` settings. The cluster also checks each change, with the caller's uid, gid and supplementary groups. For the
cluster, uid 0 has every capability and other users have none.

The kernel checks against its own copy of an inode. After a chmod or a chown elsewhere, the mount corrects that copy before it
answers.

Two cases have fewer checks, because the kernel does not know which user the cluster sees:

- A mount that is not run by root, or has a user's certificate, acts for one user and makes the checks itself. It cannot check
  `inotify`, `fanotify`, `.`, `..`, the opening of FIFOs and sockets, or `fs.protected_*` other than `protected_hardlinks`. Up to Linux 7.2, it denies
  the lookup of a directory that has something mounted beneath it with `ENOMEM`, because `EACCES` would unmount that.
- If the certificate squashes root, `access` and the checks just listed may still permit root. Reads and changes are denied.

### Renames and removals elsewhere

After another client moves a directory, `..` leads to the new parent at once, or fails with `ESTALE` if the kernel's cache
cannot be corrected within 2 s. `getcwd` asks no file system, so the mount corrects it in the background, twice a second.
A mount for one user corrects `..` only in that way.

The kernel needs two locks for that correction, and does not wait for them. So for its duration, new renames and new path walks through the old parent wait.
If the kernel has had to repeat the call, renames also wait until its path is resolved, for at most 0.5 s after that correction.
A call by the new path can still fail with `ESTALE`.

If the certificate squashes root and can list the new parent neither as the caller nor as its owner, the mount cannot find the new name. The directory stays usable, and `..` is correct. Until its new path is
looked up, `getcwd` has a component `unknown-name-INODE---` of 256 bytes, which no path can resolve.

A file system that is mounted beneath the directory moves with it, if a process in the mount's PID namespace has it in its mount namespace. Otherwise the kernel unmounts it at the next lookup of the old name.
That lookup fails once with `EINTR` if it overlaps the rename, if only another mount namespace has that file system, or if the mount is for one user. It still unmounts if the kernel's cache cannot be corrected within 2 s, as during
a create of the old name on a mount for one user.

An inode that is removed while it is in use stays usable. A file that a mount has created or written stays one file for all mounts, with link count 0, until `content_retention_ms` (45 s) after its last use. A mount
that is paused or cut off for longer can get `ESTALE`. Of any other inode, a mount other than the removing one reports the attributes that it saw last, and may give `ESTALE` for xattrs.

### Timeouts and signals

Reads, writes, writebacks, `fsync`, `close` and lock calls wait out an outage, as on a `hard` NFS mount. With `--timeout-ms`, they fail with `ETIMEDOUT`, and a lock call with `ENOLCK`.
They never give `EAGAIN` for a timeout, because programs take that for the end of a file or drop their bytes. Other calls always have a timeout, and then fail with `EAGAIN` (nothing
happened) or `ETIMEDOUT` (the change may still apply). A mount that is told to stop ends all waits after 30 s, or after `--timeout-ms`.

All waits of one request share one timeout. A call that first queues for a lock in the kernel, as changes of one file or
directory do, takes about two timeouts at most. A lookup of a cached directory that times out fails with `EINTR`. For timeouts and signals, file lock calls follow their own rules.

A fatal signal ends a request within 0.2 s, and its change applies wholly or not at all, possibly later. Other signals
interrupt nothing, and no signal ends a wait for a lock in the kernel or for the writeback of a mapping.

A rename that waits for a stuck client releases the kernel's locks after 100 ms, plus the time of any failover. On a mount for one user,
that holds only for a rename between two directories whose paths have a directory of the mount. Other changes keep the lock of their file or directory for that one lease. Calls on that mount that need the
lock wait too; if one is a rename between directories, so do all such renames.
