# Replacing a mount's process

## Problem

An independent trial, by a model, restarted a mount under a running job. The job got `ENOTCONN`, and its working directory and a container's bind mount stayed dead. Jobs run for days on 2,000 nodes, so no
release could be installed. The target: a new process takes over with open files, mappings and locks, calls pause for at most 2 s, and a failing new process costs nothing.

## Decisions

Only the chosen options were built, except where numbers are given. The others were rejected by reading the code.

### A second process, not `exec`

`exec` keeps the process id and the descriptors, which suits systemd. But after it there is no old process to continue if the new program fails.

### Write leases move, and are not released

| Option | Cost |
|---|---|
| Recall every lease, and acquire it again | Each recall needs the inode lock, writes all dirty pages back and drops the cache. It also sets a sentinel, so the next append reports a wrong file position. The pause grows with the dirty bytes |
| **The successor continues the client id, the generation and the publication number** | Dirty pages stay in the kernel, and the servers need no change. Both processes need the same certificate, because servers bind a client id to its serial number |
| Also send the buffered bytes | Uploads in flight have names and outcomes that the successor would have to continue. Publishing first makes the state plain data |

File locks need the same client id in any case. The price of the choice is that a renewed certificate needs a new mount. A transfer of locks and leases between two ids would need a journaled step on every shard.

The successor skips 2^20 sequence numbers, because the predecessor keeps renewing its lock leases until it learns of the acceptance. It also keeps answering recalls without acting on them: a lease lasts 1.5 s by default,
which is shorter than the permitted pause.

### The commit point

A last message always leaves one side in doubt, unless the receiver can close the channel atomically. `shutdown(SHUT_RD)` on a Unix socket does that: a message is either queued before it, or its send fails. So no timeout decides
who serves. The test kills the successor before each of its six messages, and holds it before the last until the deadline has passed.

### Finding the process

A socket named after the mount's device number can be bound first by any user, and the kernel reuses that number while the previous process is still exiting. A file under `/run` differs for users and mount namespaces.
So the name is random, and the mount gives it in an xattr. The namespace `system.` avoids the kernel's permission check, and with it a call to the cluster.

### Reaching an idle state

Simply not reading `/dev/fuse` would deadlock: an unlock waits for a writeback, and a recall for the mount's own `lseek`. So the gate reads, holds, and releases what is needed.

The first version released only the mount's own requests and writebacks at once. All others took one step whenever no work had ended for 10 ms, and that time doubled. It passed the six scenarios that were chosen for the test suite.
Running all 58 scenarios of the page cache under continuous replacement found the wrong guess. A recall waits for the inode lock behind every queued write call, and each call takes several requests. With doubling steps, that
is exponential.

| Scenario, with a permitted pause of 120 s | First version, in 2.5 s | Also releasing the requests of files with a recall in progress, in 4 s |
|---|---|---|
| `small_appends` | 1 replacement, of about 8 s | 21 |
| `direct_appends` | 1, and **a torn record**, because the recall's 5 s wait for the inode lock had timed out | 23 |
| `large_appends` | None: not idle after 60 s | 27 |

The default pause would have ended those attempts after 1 s. An attempt now lasts 3 s at most, and the option is limited to 25 s, below the 30 s after which the servers end a recalled lease.

A cancellation could not end the waits for file locks. It abandons an attempt after 200 ms, and an abandoned downgrade counts as a lost lock. `interrupt_waits` only leaves the queue.

### Large states

The state costs about 10 µs for each inode on a busy host, so a million cached inodes would exceed any pause.

| Inodes in the kernel | Pause |
|---|---|
| 71,645, all transferred | 777 ms |
| 101,170, after a reconfiguration of the superblock had dropped the unused dentries | 322 ms, and 2 inodes remained |

The threshold is 50,000, because the drop also discards the cached pages of closed files. Likewise, the limit of the write buffer falls by a quarter at a time before the pause. Otherwise a stream refills its
512 MiB between attempts. The gain of that step was not measured by itself. It first lowered `max_buffered_bytes` itself. Reading a later change showed that a file over its quota loses its
waiting bytes at that limit, so the step has a limit of its own. Such a file cannot publish, and so makes a replacement fail.

### The subdirectory

A bind mount of a private whole mount needs `CAP_SYS_ADMIN`, and leaves the mount no path to its own root. Mapping node 1 in each handler would touch all of them. So the id is replaced in the request's bytes, in two places.

### The job in `top`

A cgroup's path has 40 to 130 bytes, which is more than most calls. Sending it only during a sample would miss the first half second. So a connection names up to 64 jobs once, and a call carries one byte.

## Measurements

`scripts/measure-replacement`, with three servers and a directory store on one machine of 32 cores, a build with `-O1`, and a load average of 70 to 95 from other work. The pause is the longest `chmod` during each of ten
replacements, so it includes that call's own commit. These are of the first version.

| Load | Median, ms | Longest, ms |
|---|---|---|
| None | 33 | 42 |
| 16 publishers of 4 KiB files | 30 | 129 |
| 2 streams | 170 | 740 |
| A process that dirties a mapping of 256 MiB | 258 | 508 |
| 8 appenders under `flock`, on two mounts | 60 | 67 |
| 4 SQLite writers, on two mounts | 45 | 104 |
| All of them | 313 | 416 |

With a load average of 100 to 130, and the processes under `nice`, most replacements beside the dirtied mapping needed several attempts. The suspected cause was that every writeback was released at once, and then counted as work
itself. Now only those of a file for which the mount waits are. One run of each, which the host's load dominates:

| Load | Writebacks | Median and longest pause, ms | Median and longest command, ms |
|---|---|---|---|
| The mapping | All released | 670, 1,299 | 2,983, 4,885 |
| | Only awaited ones | 464, 814 | 2,076, 2,735 |
| All of them | All released | 813, 1,921 | 4,620, 11,643 |
| | Only awaited ones | 431, 2,030 | 2,109, 14,727 |

Directly after a server was killed, the first attempt ended at its 1 s, and the second succeeded.

## Not run

systemd itself: the unit passes `systemd-analyze verify`, and a test receives its notifications on a socket of its own. No container runtime ran either.
