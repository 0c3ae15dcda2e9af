# The contents of small files

## Problem

The main job writes 100,000 files of 4 to 8 KiB a second, which pass through the shard leaders into S3. On one machine, 16 mounts with MinIO published 380 of 1,000 offered files/s, and the library needed
at least three commits to publish one file. Unless stated, the figures are of one machine with 32 cores, 16 servers and a stale optimization profile, in runs of 5 or 6 s. A host that took cores is noted.

## The roofline

This is a projection for 100,000 files/s of 6 KiB, or 600 MB/s.

| Work for each file | Cost | Cores |
|---|---|---|
| Three passes through TLS and TCP before the leader has the bytes, and one to the store | About 4 µs each | 1.6 |
| Six copies in the servers, and one XXH3 | About 4 µs | 0.4 |
| SigV4: once for a pack, and 7 µs for each read | | 0.7, only at 100,000 reads/s |
| PUTs: 64 shards, one in flight each, of 20 ms | 3,200/s, of 190 KB | 22 in MinIO, at its measured 7 ms for a PUT |

So the bytes cost the servers little, and the count of PUTs decides. `hot-directory-publish-bytes` confirms the first: it published 100,139, 88,285 (2.6 cores taken) and 100,280 files of 4 KiB a second into a directory store, with a p50 of
22 to 39 ms and a p99 of 302, 1,493 and 124 ms, and saturated at 111,691. In its profile `memmove` had 2.4% of the machine, AES 1.2% and the store's threads 2.4%.

## Packs

A packer started a pack every 20 ms, up to 4 at once, and repeated a PUT after 200 ms. A saturated store thus got up to 8 times as many requests: in one run, 336 of 401 packs were hedged.

| Option | Result |
|---|---|
| One packer for each server | Not built. An object belongs to one shard, whose commits count its references |
| A minimum interval between packs | Not built. It delays each serial `close` beside any load |
| **The interval and the hedge follow the recent latency of a PUT** | One PUT is in flight for each shard, so packs grow as the store slows down. A store that is slow but not saturated pays about half a PUT's latency for that |

`ALIASES=1 STORE=s3 PRELOAD=20000 scripts/measure-mounts 16:2000:5`, alternately, with only this change:

| | Files/s | Job p99, ms |
|---|---|---|
| Fixed times | 394, on a disturbed host; 1,996; 1,997 | 4,966; 298; 244 |
| Following the latency | 1,984; 1,960; 1,979 | 123; 166; 144 |

Three further changes were not measured by themselves. A payload is copied once into its pack, and not twice. A write beyond a file's extents does not search for its chunk's row. And objects of about the same time share a bucket
directory: with a hash of each name, nearly every PUT of a mount met one of 8,192 directories that was new to it, and paid a `mkdir` and a further sync.

## One mutation

`PublishFile` carries the name, the attributes and the bytes. Checksums depend on the inode, which the client cannot know, so the leader draws the number first, computes them and packs, and only then plans. A refused request has
thus written bytes. Planning twice would have doubled the cost of every success, so a pack whose requests were all refused is deleted instead.

| `hot-directory-publish` | Files/s | CPU for each file |
|---|---|---|
| 320,000 offered, beside twice as many stats | 237,653; 227,762; 157,858 with 3.3 cores taken | 116; 121; 156 µs |
| 125,000 offered, one run | 125,073, with a p50 of 6.1 ms and a p99 of 11.4 | 203 µs |

That is twice the rate of a create and a `set_size`. With Unix sockets and a new profile, one later run published 281,000 of 350,000 offered, at 92 µs. The first simulations failed 8 of 12 seeds, because the history checker did not know that a file with bytes outlives its last name.

**A hint for temporary names.** A create that put the inode on the final name's shard would still have to put the temporary name where its hash leads, so both it and the rename would be transactions. Only the name can be moved. So the
hint is `make_temporary_path`, which yields a name with the final name's stem.

A file with a name of the workloads and 4 to 8 KiB took 67 bytes in a server's tables, of a budget of 130. That is for 200,000 files on 3 servers, of which up to 4 MiB of rows were not yet checkpointed.

## Reading

One mount read 40,000 small files with 64 processes at 4,043 a second, while the machine was 85% idle. A file enters the mutex of the file logic about 15 times, and its holders woke other threads, so the FUSE threads formed a convoy.
These are alternating runs of an `-O1` build with 3 servers, beside other work, in two series:

| | Files/s | Later, on a busier machine |
|---|---|---|
| Before | 4,014; 3,991; 4,163 | |
| Wake-ups after the unlock | | 3,989; 4,309; 4,289 |
| And a spin of 20 µs before sleeping | 8,090; 7,005; 7,243 | 4,929; 4,746; 4,771 |

On separate machines, 6,400 readers overloaded a distributed MinIO, which never recovered: each request went to every endpoint in turn, and each timeout opened a connection. A process now halves its requests in flight
at each sign of overload. That rule did not prevent the next collapse, which the following section analyzes.

## With 2,000 mounts

This is an analysis of the logs of the two runs in [mounts-on-separate-machines.md](mounts-on-separate-machines.md). No experiment has confirmed it, and no proposal is built.

**Writes.** In about 7 s of the first run, the servers wrote 1,298 packs, 44 of them hedges, for 277,000 files: about 210 files, or 1.3 MB, in a pack. With one PUT in flight for each of 64 shards, a pack started about every 350 ms, which is
thus the estimate of a PUT's latency. The mean of 190 ms for a write includes the lease's release, so a publication took about 290 ms, against 95 for a create. The store therefore added about 200 ms to a job of 900. No publication was
refused in that interval, and no server was degraded for the store. The servers have no histogram of PUT latencies, which the next run needs.

**The collapse under faults shows no sign of the store.** Of the 90 logged slow writes that waited outside their shard, as a staged publication does, 84 were in the first three seconds, before the faults. The later slow operations waited
mostly for a leader or for a transaction's lock on a name. No server logged a store error or degradation, and no mount logged anything. The log of slow operations is a rate-limited sample, so this does not exclude the store.

**The read-back.** MinIO verifies checksums in blocks of 1 MiB, so a ranged GET of 6 KiB from a large pack probably moves a whole block between its servers, 170 times the request. They sent about 2.8 GB/s, which is 2,700 blocks a
second, while the mounts received about 330 files a second. So there are two faults:

1. Without any waste, half a million files would have needed over 3 minutes. Pacing by latency causes that: a slow store gets packs that are cheap to write and expensive to read.
2. About seven of eight blocks served requests that had been abandoned. The window has a minimum of 2 for each process, so 2,000 mounts keep 4,000 requests in flight. MinIO's servers lost their connections to each other ("last pong too old"),
   and the mounts logged 10,970 timeouts. Every read was repeated, and none returned an error.

| Proposal | Expected gain | Cost |
|---|---|---|
| Limit packs for S3 to about 128 KiB, with more in flight | 8 times the reads for the same traffic | 4,700 PUTs/s at 600 MB/s, or 33 cores of MinIO. With the present 4 in flight and PUTs of 350 ms, it would limit writes to 16,000 files/s |
| After a timeout at the minimum window, delay the process's next request exponentially, and double the timeout | The store finishes what it starts | Slower recovery after an outage |
| Cache whole packs in a mount | None here: a pack's files have unrelated readers | |

The second is the one to build first. Before the first, measure ranged GETs against object size on a distributed MinIO alone.

## Larger files

| Against the store alone, in three rounds | Directory | MinIO |
|---|---|---|
| `publish` of 1 or 2 GiB, against 16 threads of PUTs | 29% to 98% in six rounds. The disk's own rate varied from 468 to 3,229 MB/s | 98%; 84%; 92% |
| `read_to`, against 16 threads of GETs, both cached | 58% to 118% | 78%; 92%; 89% |
| `dd` through a mount, two runs | Writes 887 and 563 MB/s, and cold reads 884 and 915 | Not run |
| `hot-directory-sizes` on 16 mounts, one run, before the change of buckets | 2,139 files/s, against 2,153 to 5,978 PUTs/s | 799, against 1,440 to 1,637 |

Through a mount, one stream is serial: the program's copy into the page cache, the kernel's copy into the mount, the mount's copy and the checksum take turns, and none has over a fifth of the samples. A readahead of 1 or 4 MiB in the kernel
changed nothing.

## Other services and programs

The 29 tests that use an S3 service or the `--store` option passed against Debian's `radosgw` 16.2.15, with and without TLS, through a script in place of MinIO.

h5py 3.7 wrote, read and updated one file from four processes on two mounts, on both kinds of store, and its locks excluded each other. HDF5 takes the file's size before its lock, so an open that races with another writer can fail with
"truncated file". Four processes that retried a refused open every 3 ms took about 250 ms for each update, because each writable open takes the lease. A SWMR reader saw no growth until it called `stat`, as the contract permits.
