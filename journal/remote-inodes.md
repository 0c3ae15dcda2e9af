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

The gains are projections from counting messages and records. The [first](#forwarded-lookups) and the [fourth](#the-last-agent) were built later.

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

As a transaction with one commit, in `hot-directory-steady` at 50,000 files/s, all unlinks had a p50 of 6.3 ms and a p99 of 13.1, against 5.5 and 10.6 for creates.
Participants, the coordinator's decisions and the staging, of unlinks and renames together, were 4% of the loops' samples. That is about the most CPU time that moving the row could
save there, apart from messages, so it was not built.

Batching the decisions of unlinks, as for renames, is one more condition in `Transaction::decide`. The table's last row shows why it was dropped: it saves a sixth of those
messages, but a gather must wait for each unlink's decision, and took 4 ms longer.

## The last agent

The fourth option above was rejected for needing a second recovery protocol. It needs none: while the staged row locks the name, only that transaction can remove
the link, so "the link is gone" replaces "the participant has prepared" in the existing resolution. `models/last_agent.pml` came first, and passed as written.

| Option, on paper | Why not |
|---|---|
| The name's shard commits alone, after a lock in memory at the inode's shard | That shard's next leader would have to ask all shards before it serves any inode |
| The inode's shard commits alone, and the name's shard follows | The same for names. One shard without a leader would then stop others |
| Both commit in parallel, and the agent applies without a prepared row | If the staged row is lost, a name has no inode |
| The rename delegates the inode's row to the name's shard | Each call by handle, and so each open through a mount, must take it back or ask both |

A refusal had to be binding, because a late copy would now apply instead of prepare. A journaled bar for each refusal seemed necessary. But a copy reaches only the term that
it names, in order, so it suffices to accept the answer to the latest copy only. Later links are excluded: such a link is also absent while its own transaction is only prepared.

### For each unlink

| | Beside the name | Parallel commit | Last agent |
|---|---|---|---|
| Commits in series | 1 | 1 | 2 |
| Transaction rows; messages | 0; 0 | 3; 4 | 1; 2 |
| Entries that somebody waits for | 1 | 3 | 2 |
| Log entries at 37 unlinks/s on 3 real servers, beyond a run without unlinks; one run | | 2.9 | 2.1 |
| Server time in `fieldlock-call-cost`, µs; one run on a loaded machine | 3.9 | 9.3 | 6.8 |
| Its allocations | 19 | 67 | 53 |
| Simulated ms on 16 servers, one caller | 3.3 | 4.4 | 5.6 |
| The same with 128 callers, and their unlinks/s | 4.5; 27,300 | 5.6; 21,400 | 8.1; 15,000 |
| Simulated bytes between servers, 1,000 callers | 545 | 1,920 | 1,340 |

In the last two columns of the simulated rows, seven of eight files are apart.

### When to use it

`hot-directory-steady --rate 50000 --preload 40000 --duration 5 --warmup 2` on 16 servers and a quiet machine, in alternating pairs with a temporary switch.

| Used with 6 running transactions and | Share of those unlinks | create p99, ms | Directory statistics p50 | Unlink p99 | CPU seconds of the loops |
|---|---|---|---|---|---|
| Never | 0 | 9.6; 10.2; 9.2 | 9.5; 10.1; 9.0 | 11.4; 12.1; 11.1 | 104.9; 104.5; 102.4 |
| Any loop delay | 95% | 11.5; 9.2; 10.5 | 3.5; 3.6; 3.2 | 17.7; 14.0; 16.5 | 102.4; 103.8; 100.9 |
| Never | 0 | 9.3; 8.1; 9.3 | 8.9; 7.9; 8.6 | 11.0; 9.6; 10.9 | 100.1; 96.8; 99.6 |
| A delay of 0.1 ms | 85% | 11.3; 9.5; 9.7 | 5.5; 6.7; 5.5 | 16.3; 14.4; 15.1 | 101.1; 99.0; 97.7 |
| A delay of 0.2 ms; one run | 25% | 8.5 | 7.9 | 11.5 | 98.2 |

**The wrong guess was that this would lower the workload's create p99.** The loops' CPU time did not fall beyond the noise, since frames cost more than the logic and their count did not fall.
The create p99 was higher in five of six pairs, by 1 ms in the mean. The cause was not found; the gathers, which no longer wait, ran 30% to 70% more often.
The runs also explain why directory statistics are slower in this workload than in the main job: they wait for prepared unlinks.

So the default is a delay of 0.5 ms, which means a saturated loop. `hot-directory-steady` was not run with that value. On 3 servers with closed loops of 2,048 writers
(create and rename, random temporary names) and 1,024 cleaners, in alternating runs of 5 s at a load average of 50 to 80 from other work:

| | Files/s | Unlinks/s | Unlinks by a last agent, thousands |
|---|---|---|---|
| Never | 80,400; 64,200; 72,500 | 72,400; 60,300; 64,000 | |
| The default | 90,200; 74,100; 83,400 | 71,000; 68,500; 66,400 | 83; 45; 92 |

That gain exceeds what the saved CPU time explains, so part of it is probably the other work's noise or the two builds' difference. With an unlink directly after each rename, the
default lost two of three such pairs. Few of those unlinks had a last agent, probably because they meet the rename's lock and take the ordered path.
