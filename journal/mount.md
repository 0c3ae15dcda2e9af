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

## Create rate: first attempts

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

## Request loop

The profile explained the 8,045 creates/s and the 21,000 cached stats/s. On this virtual machine, waking a thread on an
idle core costs the waker about 14 µs and takes about 50 µs. libfuse's loop kept dozens of threads asleep in `read`, so
every request woke one, under the lock of the kernel's one input queue. 21,000 stats/s are 63,000 requests/s, or one for
each 16 µs.

The figures below are single runs of 0.3 to 1 s with 64 processes and 16 servers. The servers changed between the tables,
so only the figures of one row or table compare. Runs in which the host stole a core or more fell to as little as a
tenth, for the library too, and are omitted.

| Readers that sleep in `read`; lookups, getattrs and creates reply from the client's I/O thread | Creates/s | Cached stats/s |
|---|---|---|
| libfuse's loop, all handlers blocking | 6,212 | 17,942 |
| 1 reader | 7,867 | 16,592 |
| 2 | 9,795 | 26,819 |
| 4 | 7,630 | 42,268 |
| 8 | 7,697 | 66,973 |

I had expected that to be enough. But each reply wakes its caller, so the I/O thread was 69% busy at 10,000 creates/s.
Now the readers send the replies, and poll for 200 µs, so that neither the kernel nor the I/O thread must wake them. That
also removed code, because a completion that runs on a reader may block like any handler.

| Change, by itself | Creates/s before | After | Cached stats/s |
|---|---|---|---|
| Polling readers that also reply: up to 12, which leave after 30 µs | (the table above) | 10,600, 9,678 | 77,253 |
| At most 3 readers, which leave after 200 µs | 10,600, 9,678 | 13,443, 13,563 | 53,133 |
| The mount keeps off the cores of the real-time threads (4 readers) | 12,481, 11,536 | 13,288, 14,343 | |
| Creates on three more sessions | 11,317, 15,690, 14,496 | 15,893, 16,740, 16,350 | |
| Up to 8 readers, the n+1st after n² requests in a row, in place of 4 | 14,946, 17,193, 17,457 | 16,771, 16,566, 17,113 | From 60,576–66,723 to 91,363–118,203 |
| Callers other than root: no `/proc` read for most lookups | 10,583, 11,333 (root: 13,288, 14,343) | 15,887 to 17,160 (root: 13,147 to 16,088) | |
| **All, in alternating runs on the same servers** | 9,331, 10,187, 10,011 | 16,958, 18,225, 15,935 | From 35,336–39,373 to 91,346–113,866 |

In that last comparison one process went from 1,665–2,470 to 9,170–12,660 cached stats/s. Beside 32 busy loops there is no
gain: 16 processes made 1,852 and 2,198 creates/s before and 2,656 and 2,362 after, and one process made 4,233 and 6,850
stats/s before and 4,690 and 3,270 after.

| Tried | Result |
|---|---|
| `sched_yield` while polling | Under 300 creates/s beside 34 compilers on a busy host, probably because each yield gave a time slice away |
| A further reader only after 64 requests in a row | 7,920 and 8,713 against 9,962 and 11,180: one reader served nearly everything |
| Up to 8 readers, a further one after 4 requests in a row | 15,448 to 16,725, about 5% below 4 readers |
| Real-time priority for the mount | 14,672 and 13,340, the same as the affinity alone |
| All calls on four sessions, chosen by the caller's pid | 13,147 to 16,088, below the three sessions for creates, and it splits the cache |
| FUSE over io_uring | Debian's libfuse 3.14 does not offer it |

At 14,400 creates/s, a create took 4.4 ms: 2.6 ms for the commit, 1.0 ms for the lookup of the absent name, and 0.8 ms for
the five requests and the caller. So a mount that cost nothing would have reached 17,800. Only a grant on a directory's whole set
of names could remove the lookup's call. Cached stats are now limited by the wake-up of the caller after each reply.

Leaving out the supplementary gids is safe if the directory's cached ownership permits the search both with and without
its group. A chmod between that check and the lookup can cause a wrong `EACCES`, so that result is repeated with the gids.
In the other direction the caller had the permission during its system call, which is all that a local file system checks.

## `ENOENT` from `rmdir` in stress-ng

One run of `run-tools` hit a time limit inside stress-ng, which logged `ENOENT` from `rmdir`. The cause was the unmount:
SIGTERM to a mount under the `dir`, `link` or `symlink` stressor gives that message every time, because the path then leads
into the empty mount point. Uninterrupted, all seven stressors log nothing. `link` and `symlink` take 13 to 45 s despite their timeout of 3 s.

The `dir` stressor exited with 0 after those failures, so the script could have missed a real one. It now fails on any output.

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

## The resulting threads and connections

Up to 16 threads, and at most half of the cores but at least two, read the kernel's requests. With eight or more
cores they poll for 200 µs after a request, if that mostly finds the next one and the mount is busy or the machine idle. Lookups, `stat` of a closed file, renames and creates hold no thread while they wait
for the cluster. Other requests do, up to 1,024 at once. One that waits for a further request of the kernel does not count towards that limit.

While one thread sends all requests, a mount with `CAP_SYS_NICE` serves them on that thread's core, under the policy `SCHED_IDLE`. That
makes a cached request twice as fast. If that core is busy, the first request of another thread waits up to 2.2 ms.

A mount has one session, and its first file lock opens another. If all
servers are at `127.0.0.1`, it keeps off the cores of their real-time threads.
