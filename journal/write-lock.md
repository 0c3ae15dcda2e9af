# The write lock

## Problem

In 0.1.0 a file's size lived in the cluster and in the length of its content file, and `fcntl` locks on the data directory
reconciled them. Scripts that used the mount as a storage engineer would found that a stale size overwrote an fsynced record,
that a write undid a truncation, that an open log was empty elsewhere, and that whole pages overwrote another mount's bytes.

The plan was CephFS's: a writer holds `size`, a reader recalls it, the authority assigns the offsets of concurrent appends, and
a lapsed lease starts a new content generation. `docs/design/write-lock.md` of release 0.4.1 has the result. It departs from the
plan in four ways. Options without figures were rejected by reasoning, and not built.

## One writer at a time

| Option | Outcome |
|---|---|
| Several writers, and offsets from the authority | A commit for each append. One lapsed writer forces a new generation on all, so they would need a recall anyway. NFS clients write whole cached pages, so neighbouring appends could overwrite each other |
| **One writer, transferred on recall** | An append costs no call while the lock stays. A transfer costs two commits and a poll. Mounts that write disjoint ranges of one file take turns |

## Recall by polling

A message from the authority to the holder would have needed a route through the session server, and recovery after a failover
of either. Grants have both. So a recall revokes the grant on `size` and marks the group, and the holder polls its cache. The
mark is not journaled. The plan that finds an expired recall takes the lock away in its own record, so the barrier writes nothing.

The steps travel in `SetSize`, which has the right permission check and lock. A new request type would have broken every
program that visits `AnyRequest`. A library call grows by 1 or 2 bytes, a stat reply by 8, and the row of its file by none.

## Readers never take the lock away

If a reader's recall could expire, `cat` would make a paused job lose its writes, and start a copy of its file. So a reader only
asks for a publication, and after a lease publishes the content file's length itself. That is safe only if the tail holds no
truncated bytes. The flag for this is false by default, because 0.1.0 left such bytes behind.

## Copying without the lock

A copy under the lock outlasts a lease. A second waiter would take the lock away and start its own copy, for ever. Renewals
would fix that, but let a hung data directory block the library. Instead each mount copies to a generation of its own, and the
first switch wins.

A resumed writer must know whether the copy has its writes. Always failing its close is safe but needless. Comparing its bytes with
the current file is wrong: another mount may have appended an equal record at the same offset. Hence the checksum of the copy.

## Mappings and appends

A FUSE server never sees `mmap`, so it cannot refuse a second mapping. The mount keeps an image of each page that it has served while a
descriptor is open for reading and writing, and writes back only the bytes that differ.

Three facts of Linux shaped the rest. Each was checked in excerpts of the source.

- `fuse_file_mmap` (`fs/fuse/file.c`) refuses `MAP_SHARED` with direct I/O unless `FUSE_DIRECT_IO_ALLOW_MMAP` is set, which 6.1
  lacks. There, `O_RDWR` descriptors stay cached.
- `fuse_fill_write_pages` ends a request after a partial page that is not cached, and any request ends at 256 pages. The holder
  therefore delays a release while its last append may continue.
- `nfs_update_inode` (`fs/nfs/inode.c`) keeps cached pages after another host's change if the file has writers. So a mount has a
  writable descriptor only while it holds the lock.

I first guessed from a request's size alone whether an append continues. Every request of 4 MiB appends from an aligned buffer looks
unfinished, so each transfer waited for the limit and then tore a record: 3 of 3 transfers. With the call's size from
`/proc/TID/syscall`, 0 of 221 did.

[mount-appends.md](mount-appends.md) continues this for `writev`, AIO and `io_uring`.

## Cost

Calls per second through mounts of three local servers: three alternating runs of 0.5 to 1 s each. The machine had a load average
above 60 on 32 cores, and the builds differ in other ways too, so only large ratios mean anything.

| Workload | 0.1.0 | With the lock |
|---|---|---|
| Create, write 100 bytes and close, 16 processes | 426, 400, 290 | 382, 379, 327 |
| Create and close, 16 processes | 814, 892, 604 | 713, 610, 1,084 |
| Sequential writes of 1 MiB | 453, 477, 522 | 862, 838, 962 |
| Sequential writes of 4 KiB | 8,101, 9,548, 7,632 | 14,496, 15,766, 20,557 |
| Open, append and close | 143, 136, 120 | 92, 78, 67 |
| Two mounts append to one file concurrently | 27,884, 28,048, 23,685 | 8,032, 8,493, 7,116 |
| Two mounts append strictly in turn | 11,550, 3,403, 6,271 | 66, 64, 65 |

A file that is created and never written takes a second commit to release its lock, which no system call waits for. Leaving that lock
behind would stall the next writer for a lease. Writing to an existing file without `O_TRUNC` takes one more commit than before.

### Appends strictly in turn

Each of those turns waited out the minimum hold of 10 ms and a poll of 5 ms, although the holder had stopped writing. Since 4c4d643 a recalled
lock leaves after a pause of 0.5 ms, and a mount whose last lock was recalled starts polling at that interval. Three runs on a quiet machine
gave 256, 260 and 254 appends a second, each with the right contents. The earlier code was not measured again on that machine.

A turn now takes 3.9 ms, where a commit takes 1.1. It needs two commits, the recall, the poll and a read of the new size. Under load, alternating
runs gave 180, 152 and 168, against 26,014, 19,928 and 20,830 for 0.1.0, whose mounts shared a lock in one kernel and made no call.
That rate cannot return with one writer at a time.

## Failures

- The simulator's first run never ended. The barrier looked for the writer in the plan's workspace, where the plan had already
  removed it, so an expired recall was repeated without any time passing.
- The three-mount fault test got one `EIO` without a fault. The likely cause is a file that was truncated and then replaced under a
  reader, which could no longer learn the size. Later runs showed that sequence before a failed write. A removed file
  now ends where its content file does.
- In 4 of 400 simulator seeds the written size exceeded the content file. The simulated reader, unlike the mount and the model, read
  the length without checking for a valid tail first. The authority's check does not replace that: validating a tail keeps the ctime.
- The model found no error in the design. With two truncations it exceeds 2,000 MB, so it has one.
- An independent review with other system calls found two losses. `O_SYNC` and `O_DSYNC` writes were neither synced nor published, because
  `fuse_direct_write_iter` (`fs/fuse/file.c`, Linux 6.12) calls no `generic_write_sync`. And `RWF_APPEND` overwrote another mount's bytes,
  because `fuse_write_flags` passes on only the two sync flags. The file position after an append cannot be corrected: the reply
  to a write has only a byte count.

## Waiters that kept out the release

When a change shifted the simulator's random configurations, `ResponsiveWritersNeverLoseTheLock` failed. All 8 failures among 150 seeds had a limit
of 3 mutations for each shard. Acquisitions that waited for the lock filled it, so the holder's publication was refused for a whole lease. Publications
and unlocks now count against twice the limit. They end waits, so refusing them only prolongs an overload.
