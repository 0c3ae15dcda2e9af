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

The gains are projections from counting messages and records. Only the first was built, [later](#forwarded-lookups).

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

## Forwarded lookups

82e7d0a builds the first option without its cost. The name's shard tracks nothing: it tells the session server that it has forwarded the read. After 100 ms without an answer,
that server asks both shards itself.

Three alternating runs of `hot-directory-steady --rate 20000 --preload 20000 --duration 4`, on 16 servers beside other work. Each build is 5aa5aa2 with one change.

| p50, ms | Uncached stat | Directory statistics | Unlink | Messages with decisions, for 33,000 transactions |
|---|---|---|---|---|
| As shipped | 1.68; 1.67; 1.65 | 9.0; 8.5; 8.7 | 5.7; 5.4; 5.5 | 24,785; 25,255; 24,821 |
| No forwarding | 1.63; 1.74; 1.74 | 8.7; 9.2; 9.3 | 5.3; 5.8; 5.9 | 25,131; 24,801; 24,855 |
| Decisions of unlinks wait up to 4 ms for a batch | 1.65; 1.69; 1.64 | 12.8; 13.4; 12.4 | 5.0; 5.8; 5.2 | 21,054; 20,769; 20,908 |

About 9,700 of 160,000 stats were forwarded, so the gain is below the noise of one machine. It was not measured on separate machines, where a hop takes milliseconds.

## The unlink

It remains a transaction, with one commit. In `hot-directory-steady` at 50,000 files/s, all unlinks had a p50 of 6.3 ms and a p99 of 13.1, against 5.5 and 10.6 for creates.
Participants, the coordinator's decisions and the staging, of unlinks and renames together, were 4% of the loops' samples. That is about the most CPU time that moving the row could
save there, apart from messages, so it was not built.

Batching the decisions of unlinks, as for renames, is one more condition in `Transaction::decide`. The table's last row shows why it was dropped: it saves a sixth of those
messages, but a gather must wait for each unlink's decision, and took 4 ms longer.
