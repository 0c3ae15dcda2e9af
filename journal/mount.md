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

The target is 10,000 creates/s with 64 processes. The best run reached 6,601/s, on a machine that was never quiet; 64
sequential library sessions reached 5,715 to 10,789/s beside it. In one profile the mount used 0.3 s of CPU in 3 s at
about 1,100 creates/s, so the rate follows the cluster's latency. The target is not shown.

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
- A sweep deletes every file whose inode is `ESTALE`. With the wrong `client.toml` that is every file, hence
  `cluster-identity`.

## Locks

Explicit locks end one lease after a waiter arrives, so they cannot back `flock`. Locks on the content files could,
but a blocking request would need interrupt handling and an owner table. They are refused. FUSE has no lock request for
directories, so those stay local to a mount and are documented.

## Replacing a name under a reader

The kernel looks a name up and opens the inode in two requests, and an inode goes with its last name. It retries once
after `ESTALE`. With one mount renaming over a name in a loop and another reading it, 1 of 653 opens failed.
