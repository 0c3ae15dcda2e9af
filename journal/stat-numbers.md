# The inode numbers of a mount

**Problem.** An inode number has its home shard in the top 12 bits, and the mount reported it as `st_ino`. Node.js keeps that in a double, so from shard 2 on, neighbouring numbers were equal. Its tar library took files with several links for
links of one file: in an independent test, by a model, it archived 284 of 320 files with another's contents, without an error.

| Option | Result |
|---|---|
| A table of small numbers in each mount | Not stable across mounts and restarts, which `rsync`, `tar --listed-incremental` and build tools need |
| A hash to 53 bits | Among 3 billion files, about 500 pairs collide |
| Reordering the bits: 8 for each shard, and 36 of the counter | The first choice. But a restore starts the counters at a random value up to about 2^36, so the first or second restore breaks it |
| Reordering, with all 39 bits of the counter | 14 bits remain, so it ends at 64 shards, for files too |
| **Ranking the 25 bits above the counter** | A file has one shard and takes ranks 0 to 4,095. Directories have two shards and a hash version, and fill the other 12,288 ranks below 2^53 up to 78 shards |

The ranking is a bijection, depends on no setting, and holds after any number of restores. On more than 78 shards, some directories exceed 2^53, and so do the files that `restore --renumber-inodes` has moved from a higher shard.
The libraries and the FUSE node ids keep the cluster's numbers, from which a call finds its shard.
