# The reserve of a server that is not root was useless on ext4

Found by an independent test of replication, disks and membership, by a model. After a root process had filled the disk, unlink number 734 timed out, and a restart failed to write `pid`.

## Cause

The server released its reserve to the file system, where it only refilled the blocks that ext4 keeps for root.

## Fix

`reserve-files/` holds up to 16 empty files with 1 MiB of allocated blocks each. If a journal segment cannot be allocated, one of them is renamed in its place, so its blocks are never freed.
The last four are for a start: a segment, the manifest, its copy and `CURRENT`. A start also overwrites `pid` in place if it must, keeps the directory `staging/`, and does without RocksDB's options file.
A batch that finds no block to extend its segment waits for the next segment instead.

## Tests

`reserve_useless_on_ext4` and `LowDiskTest.TheJournalContinuesAndBothReopenWithoutAnyAvailableBlock`.

## Cost

Up to 16 MiB for each server, and one `fallocate` for each new segment.

## Other options, and what remains

- A reserve that also covers root's blocks takes 5% of the file system for each server, also where many share one.
- `CAP_SYS_RESOURCE` in the systemd unit lets the server use root's blocks, but also lifts its quotas and limits, and helps no other way to start it.

The files last for about 3,000 syncs and one start. Checkpoints wait meanwhile, because a table's file cannot be emptied for reuse without freeing its blocks.
[Writes and some reads then wait](bug-used-up-reserve-stops-reads.md).
