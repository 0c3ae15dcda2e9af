# The FUSE mount

## Problem

Programs need `open` and `stat`, and the kernel sits between them and the library's leases. Any value that the kernel
caches is outside those leases.

## Kernel caching

| Option | Why not, or cost |
|---|---|
| Timeouts up to the remaining lease, invalidate on revoke | The kernel counts a timeout from when it receives the reply. A process that is paused between computing the timeout and replying gives the kernel an entry that outlives the lease. Invalidating a name also takes the directory's lock, which a request that waits for that very revoke can hold. Not built |
| **Zero timeouts** | One request per path component, plus one for the `stat`. The library's cache answers them without a message |

## Who checks permissions

With `default_permissions` the kernel checks, and with zero timeouts it sends a getattr for every directory on a path.
That getattr looks the same as a program's `stat`, so each would have to gather the directory's statistics. Not built.

Without it, a lookup returns only the simple groups and a getattr comes only from a real `stat`. The price is that the
kernel resolves `.` and `..` with no search check, and checks operand types before the mount checks permissions. In the
first differential run, 2 of 4,000 calls differed beyond the cases that I had predicted: a `link` of a directory (`EPERM`
before `EACCES`) and a `rename` of `/` (`EBUSY`). Another seed added an `open(O_CREAT)` with a trailing slash
(`EISDIR`). The test lists the accepted pairs for each call.

I expected a denied lookup to drop the dentry and break `getcwd` for other users below it. On Linux 7.3 it does not.
Older kernels were not tried.

## Parallel lookups

libfuse 3.14 documents `FUSE_CAP_PARALLEL_DIROPS` as on by default, but its `do_init` never puts the flag in the reply.
The mount now adds it through the custom I/O hook. Stats of new absent names in one directory, 64 processes, 16 servers,
alternating runs at a load average of 62 to 72 on 32 cores:

| Flag | Stats/s |
|---|---|
| Absent | 455, 1,543, 1,274 |
| Present | 28,020, 13,207, 7,466 |

It does not help creates in one directory (53 to 319/s without, 236 to 309/s with), because the kernel holds the
directory's lock exclusively across the lookup and the create.

## Create rate

The target is 10,000 creates/s with 64 processes. A create is five FUSE requests (the lookups of the directory and of the
name, create, flush, release), of which two reach the cluster. It makes no content file and no getattr. All runs have
16 servers and one directory per process, on a machine with other work.

| Change | Creates/s in three alternating runs of 1 s |
|---|---|
| Before | 4,206, 421, 7,806 |
| An absent name is granted only at its second read | 6,015, 442, 8,728 |
| Also: an absent name is answered without a C++ exception | 7,884, 4,664, 8,849 |

Other work starved the runs below 500, so only the last column compares well. The counters found the first change: 5,343
recalls beside about 5,200 creates through the mount. The kernel's lookup got a grant on the absent name, and the create then
had to recall it.

| Tried | Result |
|---|---|
| One `/dev/fuse` descriptor per thread (`clone_fd`) | 8,687 against 8,586 in the calmer of two pairs. Three quarters of the mount's CPU time was a spin lock under `fuse_dev_do_read` and `fuse_dev_queue_req`, the input queue that clones share. Not kept |
| Eight sessions chosen by the caller's pid, on one or four I/O threads | 4,252 to 5,348 against 5,015 and 5,457, on a busy machine. My guess that the one session was the limit was wrong. Not kept |
| The mount and the processes on the cores without the servers' event loops | 10,060 and 10,935, against 7,333 and 9,465 unpinned, and 7,083 and 8,490 on the loops' cores. A create wakes about 14 threads, and each can wait behind a real-time loop |

Those two pinned runs lasted 0.6 s each. A full measurement with the same pinning, while other work kept the library at
16,000 creates/s instead of 22,000, gave a median of 6,134. So the gain of pinning is unconfirmed, and the target is not shown.

On an idle machine, unpinned, the median was 8,045 and the worst 6,159, while the library reached 23,718. So the other
work was not the cause.

The flush cannot be dropped, because `FOPEN_NOFLUSH` is decided before the first write, and the lookup cannot, because it
looks the same as that of a `stat`. In one shared directory the kernel holds the directory's lock across both calls to the
cluster, about 2.6 ms. Only a reply before the commit would shorten that, and it would acknowledge a create that can be lost.

## Contents and sizes

- A content file appears at the first write, so a create touches no second file system.
- The first design overlaid unpublished sizes on getattr replies. Then the mtime that `fstat` reports would change again
  at `close`, and a publication after `fchmod` would clear setuid. Publishing before every read or change of
  attributes removes both, at the cost of one commit per `stat` of a file with new writes.
- `set_size` is not monotonic, so two writing mounts could publish out of order and lose the tail. A lock around the
  publication would let a paused mount block the others. Instead a mount repeats its publication until the length is
  unchanged, or another mount holds the shared "dirty" lock and so will publish later.
- An absent content file means zeros, but it also results from reclamation. The first version opened the contents only
  at `open` and `read`, so a reader that opened an empty file, saw it grow and read after its removal got zeros. Now
  a non-zero size counts only with an open content file, or if the inode still exists after the open failed.
- A file that the library shrank and grew showed its old bytes, because only the final size reached a mount. The size
  group now has `written_size`: a publication sets it, and any other `set_size` can only lower it. A truncation
  generation would also have needed a stored copy beside each content file. The same review found that a mount repaired
  the contents only at the first write of its `OpenFile`, so a long-lived reader kept later writers from doing it.
- A sweep deletes every file whose inode is `ESTALE`. With the wrong `client.toml` that is every file, hence
  `cluster-identity`.

## Locks

Explicit locks end one lease after a waiter arrives, so they cannot back `flock`. Locks on the content files could,
but a blocking request would need interrupt handling and an owner table. They are refused.

A lock on a directory should work across mounts or fail too. A FUSE server can do neither:

1. `flock` (`fs/locks.c`) calls `security_file_lock`, then the file's `flock` method if it has one, and otherwise takes
   a local lock.
2. `fuse_init_dir` (`fs/fuse/dir.c`) gives every directory the constant table `fuse_dir_operations`, which has no `flock`
   and no `lock` method. No flag of `INIT` or `OPENDIR` selects another table.
3. `TheKernelDecidesDirectoryLocksWithoutTheMount` confirms it on Linux 7.3: `flock` succeeds while the mount's process
   is stopped. It also shows that `fcntl` locks on a directory are harmless, since no write lock can be taken.

| Option | Why not |
|---|---|
| Refuse `opendir` | It looks the same as that of `ls` |
| The mount holds a lock on each open directory | A blocking `flock` would hang instead of failing |
| Poll `/proc/locks` | It learns of a lock after the caller has it |
| A BPF program on `security_file_lock` that returns `ENOLCK` for the mount's device | Written, but the test machine refuses to load it (`EPERM` for root, with an empty verifier log), so it never ran and was not kept. It would need root, BTF and a GPL-compatible licence for the program. It is the one remaining candidate |

## Review of the differential test

A reviewer (a model) that did not write the test checked its accepted differences. All have one cause: without
`default_permissions` the kernel makes its own checks before the mount makes any. None can be removed without the gather
for each path component described above. Two rules were wider than that cause, and are now narrower:

| Rule before | Rule now | Calls with seeds 0, 1, 2 (about 7,600 each) |
|---|---|---|
| Skip any `EACCES` on a path with `.`, `..` or any symlink. This hid every permission bug behind a symlink | Skip only if the first directory that cannot be searched is followed by `.` or `..`, in the path or in a symlink's target | 4, 1, 0 |
| Accept a listed error in place of `EACCES` or `EPERM`, whether or not it applies | Root must get that error from the local file system for the same call | 49, 46, 45 |

The narrower rules found no new difference.

## Replacing a name under a reader

The kernel looks a name up and opens the inode in two requests, and an inode goes with its last name. It retries once
after `ESTALE`. With one mount renaming over a name in a loop and another reading it, 1 of 653 opens failed.
