# Authorities on shard loops

## Problem

Each server of a hot directory ran one hot shard on one thread. With the directory on 16 servers instead of 8, the cluster
did 1.6 times as much, while the machines were half idle ([separate-machines.md](separate-machines.md)).

## Where Raft runs

| Option | Outcome |
|---|---|
| Each shard loop runs its shards' Raft groups | Not built. The journal, trimming, the ranking of followers and the status of peers are shared by all groups, so each would need a protocol between loops |
| **Raft stays on the peer loop, and an authority gets a proxy of its log** | Two hops between threads for each entry, and none for each call. Raft is unchanged. The peer loop is a serial stage |

A proxy's commit index, checkpoint index and contact time arrive late. That is harmless: each only grows, and a lower value
only delays a reply or an eviction. A backup's pause needed nothing new either, because the peer loop can hold proposals back.

The end of a term cannot arrive late, for two reasons.

- A transfer overrides the voters' promises, so a proxy would still have a read lease beside the new leader.
- The store can receive a later leader's changes, or be empty during the installation of a snapshot. The old authority would reveal none
  of that without a lease, but rows that contradict its cache would fail its assertions.

A handshake before each step-down would make Raft wait for a stalled shard loop. So each term has one atomic flag. The
lease check reads it, and so does every store read, after it has its result. `replication_test` runs its random faults with up to
150 ms between the loops. Without the flag in the lease check it fails at the first seed; with it, 400 seeds pass.

The store's range filters were the only state that reads of several loops share. One mutex would put a contended cache line into every
create, so they are striped by shard.

## How many shards a directory uses

The first plan gave every layout all four shards of each server, so that layouts would not depend on loop counts. That costs a
server with one loop too much. The simulator ran 16 such servers with 15 copies, 64 fragments on 8 servers, 50,000 creates
and 500 directory stats a second:

| Shards on each server | Messages between servers for each create | Bytes | Frames |
|---|---|---|---|
| 1 | 9.0 | 1,676 | 5.1 |
| 4 | 18.4 | 2,507 | 5.3 |

A directory therefore uses one shard for each shard loop, and with at most one loop its layout is what it was.

Existing directories migrate whole fragments, with the transaction of a split. They do so only under load, because a move
blocks two parts and separates names from their inodes. The rate of changes is the trigger, not the loop's delay, so that a young
directory spreads while its fragments are small. At 12,000 creates/s on each of 3 real servers, a directory stopped at three of four loops on the server that was sampled, as the threshold predicts.

Two rules came from reading the other moves. The first fragment never migrates, because merges end there, beside the inode.
Only the preferred leader migrates, because leaders with different loop counts would disagree.

Fragments above 100,000 entries stay. Halving them in place until they fit would work, but all of a large directory's
names would still be rewritten. The pause of a move near that size was not measured.

## Where the time goes

`create-saturation` with 40 workers for each session, on 3 local servers with 3 session loops. The machine ran other work at a
load average of about 90, so the rates say nothing about scaling. These are one server's CPU microseconds for each create of the cluster, from one run each:

| Shard loops | Each shard loop | Peer loop | Each session loop | Checkpoint thread |
|---|---|---|---|---|
| 1 | 4.05 | 1.84 | 1.6 to 1.7 | 1.83 |
| 4 | 1.05 to 1.24 | 1.53 | 1.2 | 1.05 |

The authorities' work divides evenly, and grows by 11%. With four loops the peer loop is the busiest thread, which projects a gain of
at most 2.6 times. On one machine of 32 cores, the three servers and the generator together may run out of cores first.

## Four loops against one

`PRELOAD=100000 IO_THREADS=8 scripts/measure-loops` on commit 72db8fb, one run of 8 s each. CPU seconds are those of the busiest thread of each kind, and include the preload and the recount.

| Session loops, shard loops | Creates/s | Shard loop | Session loop | Peer loop | Checkpoint thread | Compaction |
|---|---|---|---|---|---|---|
| 3, 1 | 549,055 | 9.5 | 5.9 | 6.0 | 6.6 | |
| 3, 4 | 1,050,958 | 5.9 | 8.6 | 6.9 | 9.3 | 6.4 |
| 5, 1 | 527,452 | 9.1 | 6.3 | 5.9 | 5.3 | |
| 5, 4 | 1,177,138 | 6.2 | 9.5 | 6.5 | 9.6 | 8.7 |

The generator used 5 cores in all four runs, so it is probably not the limit. With four shard loops, those loops are not either. The checkpoint thread and one session loop
are busy throughout. Two more session loops did not relieve the busiest, which suggests that sessions are spread unevenly; that was not traced, and no change was tried.

## Parallel checkpoints, and the limit that remains

**The busy session loop was the recount**, which lists through one session. During the load, a server's session loops are within 15% of each other. Redirects had made the
servers uneven ([session-balancing.md](session-balancing.md#redirects-by-delay)).

The checkpoint thread was a real limit. It needs 1.25 µs for a create, and its profile is flat: sorting 11%, LZ4 11%, coalescing 16% and the table builder most of the rest. A pipeline with one
writer would gain at most 1.6 times (calculated). So a checkpoint of over 1.1 times `checkpoint_mib` is divided by shards among up to four threads. Smaller ones stay whole, because each part is another sorted run.

The runs below last 8 s, with 5 session loops and no recount. The machine ran nothing else, and its host took 0.2 to 1.0 cores. The first two rows are f78063e, alternating; the last has a build from shortly before.

| Shard loops | Creates/s | Slowest second |
|---|---|---|
| 1 | 450,000; 452,000; 446,000 | 367,000 |
| 4 | 951,000; 933,000; 930,000 | 736,000 |
| 4, with one checkpoint thread | 902,000 | 103,000, when the backlog blocked proposals |

**The ratio is 2.1, so the target of 2.5 is missed.** The threads remove the stall, but hardly change the mean of so short a run. Both sides are slower than in the section above. No
alternating run with that build was made, so the host and the changes since cannot be told apart.

No thread is saturated now. A shard loop runs 4.1 to 5.5 s of the 8 and **waits 1.4 to 2.1 s for a core**, as does every other loop, while 23 of 32 cores are busy. In a closed loop each such wait stops the
other stages. The machine needs 24 µs for a create, so 2.5 times would take 28 cores with perfect placement. A shard loop's profile: wakeups of other loops 9%, RocksDB's Bloom filters 9%, `Workspace::commit` 9%, and nothing else
over 5%. The rate falls by a fifth as the store grows.

| Tried, one run each | Creates/s |
|---|---|
| 3 session loops | 997,000 |
| 200 workers for each session instead of 100 | 1,015,000 |
| 200 workers, 3 session loops and an admission target of 100 ms | 1,207,000, with 26 busy cores |

The last row shows that admission reads those waits as overload, and costs about a sixth. It was not kept, because the target also bounds every call's wait. Not tried: one loop
pinned to each core, pacing the wakeups between loops, and three separate machines with 16 cores or more.

## The same command on another day

Commit 10085fa has no change aimed at this figure. The host took under 0.1 cores. Each row is one run of 8 s with 5 session loops; all but the first start a new cluster with those counts, and have no recount.

| Variant | 1 shard loop | 4 shard loops | Busy cores with 4 |
|---|---|---|---|
| `scripts/measure-loops` | 480,000 | 1,425,000: **3.0 times** | 24 |
| Unchanged | 492,000 | 1,579,000: **3.2 times** | 26 |
| Each loop pinned to a core | | 1,334,000 | 23 |
| Peer and shard loops pinned, the servers' other threads on the remaining cores | | 1,454,000 | 24 |
| No window for a burst of 512 calls | | 1,605,000 | 26 |
| The last two together and a target of 100 ms, which opens no window; profiled for 2 s | | 1,348,000 | 24 |

The machine needed 16 µs for a create instead of 24, while one loop gained under a tenth. So the earlier miss was probably the host, whose cores were slower when most were busy; f78063e was not run again.

Pinning lost 8% to 16%. It shortened the peer loops' wait for a core from 34% of the time to 6%, but they then sent 70% more frames, and the generator's threads waited instead. Admission queued 3% of the calls, and costs
nothing measurable at this speed. Nothing was changed. The pins were set from outside, so they have no commit. The limit is the machine: shard loops use 7.6 cores, the generator 5.9, session loops 4.9, the store 3.9,
peer loops 1.5 and journals 0.4.
