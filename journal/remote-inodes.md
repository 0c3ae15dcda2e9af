# Files whose inode is apart from their name

## Problem

A rename from a random temporary name leaves the inode on the shard of that name. With stems (`stem-hashing.md`), that is 22% of the main
job's new files instead of 44%. Only `hot-directory-steady` stats and unlinks them.

## What they cost

Simulator, 16 servers with 15 copies, 64 fragments on 8 servers, after the one-round commit. One client created, renamed, statted and unlinked
files whose two names were chosen to be on one shard or on two. Latency is for one call at a time, the rest for 1,000 at once. Each unlink includes the recall of the stat's grants.

| | Beside the name | Apart |
|---|---|---|
| Uncached stat, ms | 1.47 | 2.09 |
| Its messages and bytes between servers | 2.4, 244 | 4.1, 323 |
| Unlink, ms | 4.68 | 6.52 |
| Its messages and bytes between servers | 17.5, 835 | 23.6, 2,440 |

## Options

None was built. The gains are projections from counting messages and records.

| Option | Gain | Why not |
|---|---|---|
| The name's shard forwards the read, and the inode's shard answers the session server | One hop of six, 0.3 ms | The router detects loss only on its link to the shard that it addressed. So the name's shard must track the forwarded read, which moves work onto the authority threads that limit the rate |
| The session server remembers the inode and asks both shards at once | Two hops | Wrong if the file left the name and came back: the stat could return a size from before the rename that published it |
| It remembers the inode and the ctime of its `link` group, and asks only the inode's shard. An unchanged ctime proves that no link moved | The whole difference | Correct, but it needs an earlier lookup through the same server, and a file that is read again gets grants anyway |
| An unlink journals its intent, and the inode's shard then removes the link without a prepare | 2 of 4 messages, 2 of 3 transaction rows | Two serial commits instead of one, and a second recovery protocol |
| The rename moves the inode's row and leaves a forwarding row | The whole difference, for both calls | Locks, grants, calls by handle, stored results, byte counters, the scrub and the restore all take the shard from the inode number |

The first stat by another client must learn the inode from the name's shard, so no routing removes the second shard. Only moving the row does. Its design: the
entry records the inode's shard; a rename of a file with one link, no grants and no locks carries the row in its prepare; the old shard redirects
calls by handle; an unlink erases the forwarding row lazily, since a dangling one only yields `ESTALE`.
