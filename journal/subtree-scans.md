# Find and purge

## Problem

A purge of scratch space meant `find` through a mount, at 10,000 files/s, or a script at 85,000: ten hours for 3 billion files. The targets were a million files a second for `find`, and 50,000 for `purge`.

## Options for the scan

| Option | For | Against | Result |
|---|---|---|---|
| List directories with attributes | Needs no admin, and no server change | Runs on the shard loops beside the main job. A rename can hide a subtree | Kept for users |
| Scan all inodes of a cut, then find the names of the matches | Purely sequential | Time follows the whole namespace, also for a subtree of ten files. Needs a sort on disk by parent, and a second scan, because inodes store no names | Not built |
| Walk the subtree on a cut, many directories in each query | Time follows the subtree. The path comes with the walk. No temporary file | Names are in hash order, so their inodes are read out of order | Chosen |

All figures are from three servers on one 32-core machine with other work (load 35 to 90), built with `-O1`, and from single runs. CPU time is the steadier figure.

| 10 million files, 1,000 in each directory | Wall | Servers' CPU | Command's CPU, memory |
|---|---|---|---|
| No match | 1.1 to 2.5 s | 10 to 13 s | 0.1 s, 32 MiB |
| All match, first version | 18.1 s | 21 s | 19.3 s, 86 MiB |
| All match, with plain ASCII escaped in one step | 3.4 s at load 35, 7.3 s at load 75 | 15 to 20 s | 5.1 to 5.9 s, 94 MiB |

The first bottleneck was not in the servers: `--json` was twice as fast as plain paths, because the terminal escape decoded each character.

## A wrong guess: sorting within a page is enough

Each page sorts its inodes and reads them in one pass, with a seek after 48 unrelated rows. I estimated 6 µs for each file of a huge directory. But a page whose matches fill the reply
shrinks to 18,000 names, which in a fragment of 475,000 are 26 inodes apart. Directories that are filled at the same time interleave their inodes in the same way.

So a server now stops when it has skipped over three rows for each one that it needs. The command sorts up to a million undecided names of all pages by inode. Inodes on other shards already took that path, page by page.

| 1.9 million files in one directory of 4 fragments | Before: wall, servers' CPU | After |
|---|---|---|
| No match | 9.0 s, 16.7 s | 4.1 s, 4.5 s |
| All match | Stopped at 40 s with 98% done, 44.8 s. Another run took 84 s | 4.9 s, 4.6 s |

That costs the command up to 231 MiB. The tree of small directories did not change. A directory of 100 million files will again need a seek for each inode; a sort on disk would fix that, and was not built.

## The purge's condition

| Question | Choice |
|---|---|
| Compare the ctime, or more? | A digest of each group's ctime, the atime, the lease generation and the content version. The largest ctime can hide a change after a clock step, and a read changes none |
| Hard links | The first unlink changes the link group's ctime, and would spare the other names. So the digest covers that group only if the scan found one link |
| A moved ancestor changes no ctime below it | The unlink uses the whole path, which the library's cache resolves without a message. No separate check of ancestors is needed |
| A file with a writer | Spared by default. A lease has no expiry, so a crashed job's files would stay for ever; `--include-open` asks the holder to publish, and then applies the digest |
| Collect the matches first, or stream? | Stream, with a bounded queue. A list of a billion paths needs 100 GB. The cost is that the cut keeps the removed rows until the end |

On the loaded machine, a purge of 10 million files took 355 s (28,000/s), with 95 s of CPU and 110 MiB in the command, and 638 s of CPU in the servers. Its 1,024 unlinks in flight each took 36 ms there.

## The atime

A step at the map read would be free, but a mount that has a file's pages sends none, and reads of cached pages do not reach the mount at all. So an open for reading counts as the read, and
each client repeats the step every 6 hours for its open files. The step carries the ctime that the open saw: without it, a late step would undo `tar --atime-preserve`. It skips an inode with an explicit lock, which a write would break.

## On a quiet machine

These are release builds on 32 AMD EPYC cores, by `experiments/maintenance/measure-scans`.

| 10 million files, 3 servers, one run | Wall | Servers' CPU | Command's CPU, memory |
|---|---|---|---|
| `find`, no match | 2.65 s | 20.7 s | 1.7 s, 235 MiB |
| `find`, all match | 4.57 s | 27.7 s | 6.4 s, 278 MiB |
| `purge` | 142.5 s | 423 s | 51.8 s, 331 MiB |
| `restore --path` | 216.8 s | 458 s | 110 s, 233 MiB |

The scans cost the servers more than on the loaded machine, and the command's memory shows that many names were left undecided. I did not find out why. With 8 servers and 1.5 million files, two purges removed 88,000 and 96,000 files/s.

Beside the main job at 50,000 jobs/s on those 8 servers, a job's p99 was 11.9 ms alone; 256 ms in a second run, whose host took CPU time away. It was 14.0 and 15.8 ms beside `find --max-rate 1000000`, and 24.9 and 22.8 ms beside a purge
with `--max-rate 50000`, which reached 47,000 and 43,000 files/s. That purge broke the limit of 10 ms for a create, with 11.8 and 10.8 ms. A purge's unlinks have the priority of any other call, and come in batches of one shard.
A lower priority, and spreading each moment's unlinks over all shards, are the next things to try.
