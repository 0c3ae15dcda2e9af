# The rules and constants of replication

This is the full text of [the design page](../docs/design/replication.md) at protocol version 5, before it was shortened. It is not kept up to date.

Each shard is a Raft group of 2f+1 voters, where f is `failure_tolerance`. An entry commits when f+1
confirmed voters have synced it. `src/server/replication/raft` holds the protocol of one group and performs no I/O.
`src/server/replication` runs all groups of a server on one journal and one store. The voters follow from the
cluster map; membership.md describes how they change.

## Timeouts

A leader answers reads without asking its followers, so it must know that no other leader exists. After a message from its leader, a voter
therefore makes a **promise** to grant no vote for a while. The leader's **read lease** ends that long, less 1% for drift, after it sent the
latest message that a quorum acknowledged. A longer promise tolerates longer stalls, and makes a failover slower.

| Timeout | Default lease (1.5 s) | Rule |
|---|---|---|
| Heartbeat interval | 100 ms | lease / 15, at most 100 ms; one timer for all shards of a server |
| Promise | 400 ms | lease × 4/15, between 400 ms and 1.5 s |
| Election timeout | 420 to 620 ms | promise + 20 ms + up to promise / 2, by order of preference; hot leaders come last |
| Quorum check | 600 ms | 1.5 × promise |
| Ballot | 1 s | the promise, at least 1 s |
| Start wait | 1.01 s | ballot + clock drift |

A leader that hears no quorum for the quorum check steps down.

A vote counts for one ballot after the request that it answers, so it expires before a restarted voter can vote again. A sync may take longer. The candidate therefore repeats
its request four times in a ballot. A voter renews its vote for the same process, or answers that the vote is pending, which prolongs the election. After a refusal, that lasts
at most four times as long as the sync of the candidate's own vote. A server whose vote is not durable yet neither starts nor grants a pre-vote.
A candidate that has lost lets the others finish syncing their votes, with the same limit, before it tries again.

Every vote carries the time since the voter's last contact with a leader. The winner's votes intersect
every earlier quorum, so the latest of those contacts bounds the leases that any earlier leader issued.

## Old and empty disks

Raft assumes that a server remembers its votes and its log, but a disk can come back empty or restored from an old image.
A server cannot tell that its disk was rolled back, so every start counts as a possible rollback, except a clean restart.

1. The server picks a random incarnation, which resets what leaders know about its log. It ignores Raft
   messages during the start wait, so that its earlier votes and promises expire.
2. It is then **unconfirmed**: it appends entries, but counts toward no commit, lease or normal election.
3. A leader issues a stamp and notes its last index when it first hears the incarnation. Once a confirmed quorum has
   acknowledged a later message, no newer leader can have existed, and holding that index confirms the server.

With fewer than f+1 confirmed voters, as at first start or after a power loss, only a **recovery
election** can succeed. It needs the vote of every voter, so an old disk cannot outvote a current one.
Of those voters, f+1 must not be rebuilding after they found their data damaged or absent.
Its winner is confirmed, and so is each voter that then holds the winner's log and has not restarted.

No committed entry is lost while at most f disks are old, empty or damaged at one time. A disk counts as
current again when its server is confirmed.

A journal and a store from different times count as an old disk. The server drops the entries that do not continue its store, and records that in the
journal before any new entry.

### Two processes with one id

An earlier process of a server may be only paused, so confirming a new one must end the confirmation of the old. Each confirmation has a **stamp**: the
leader's term and a counter. Each voter keeps the newest stamp that it knows of every server, in memory.

- A leader sends the stamps until a follower has them, and counts no response without them. The quorum of step 3 thus knows the new stamp, and it has
  a member in every quorum that the old process can join.
- Votes and append responses carry the sender's own stamp, and the newer ones that it knows. A candidate or leader counts no process, itself included, whose
  stamp is not the newest.
- A recovery election issues its stamps with the vote requests, which every voter must grant. Without a confirmed quorum, the newest stamps may be forgotten, so it
  issues one for every voter.
- A process whose stamp is outdated becomes unconfirmed. It exits if another process has been confirmed with the newer stamp.
- Followers report their uptime. A leader issues no stamp to a process that certainly started before one that it has confirmed, and tells it to exit. Clock drift hides the order of two
  starts that are closer than about 1% of the uptime. The confirmed process then stays if both have run at one time, which a restart never does. A leader that has not
  heard the later process knows neither, so the later one may exit instead, or both.
- A server that has left a group forgets its stamps and its confirmation.

A sole voter needs no other server, so nothing stops a second process that has a copy of its data.

### Clean restarts

A server that stops at SIGTERM can vote again without a confirmed quorum, so a restart beside f dead servers needs no operator. Its next process
continues as if the stopped one had only been paused, which the stamps make safe. At most one process may do so, however often the disk is copied.

1. Each connected peer that keeps running becomes a **witness**: it sends a random token, which it keeps only in memory.
2. The server stops voting and acknowledging. It then writes the **stop record** `data/clean-stop`, with the tokens, the version of the membership, and each group's term, vote, last position and stamps.
3. The next process presents the tokens. A witness grants its token to one process only.
4. With the grants of most witnesses, it resumes the stamp of each group whose recovered state equals the record, unless it has had a leader or knows a newer stamp.

Any other start is unconfirmed, as after a crash. That includes a start after half of the witnesses have stopped or restarted.

### Lost servers

`fieldlock cluster status` names the silent servers that a recovery election waits for.
`fieldlock cluster declare-lost` lets it proceed without them, provided f+1 voters remain. `status` recommends it only
if they do in every shard, and none of the awaited servers still accepts connections. The command refuses a server that does.

The command succeeds once every shard serves. It fails at once if a shard has no quorum, after 5 s if the recovery
waits for further servers, and otherwise after 60 s. Its message says whether the declaration holds nonetheless.

- A declaration at one voter of a shard suffices, because it travels with the votes.
- It ends when the shard has a leader, when the declared server is heard, or when the server that
  received it restarts.
- If lost servers and old or empty disks together exceed f, entries that only they held are gone. A
  declared server that returns with such entries discards them, takes a snapshot, and counts `raft.diverged`.

## Commit path

A commit needs only a majority, and syncs are expensive when servers share a disk. So followers are of two kinds. A leader sends an
entry at once to f+1 **eager** followers, which sync and answer at once. The other, **lazy** followers get
it with the next frame or within 10 ms, sync it with other work or within 10 ms, and answer likewise. The
commit index travels only with entries and heartbeats. A leader has at most 16 uncommitted entries; further changes accumulate into the next one.

A leader that shares its host with no other server makes every follower eager, so that a commit waits for the fastest majority.
Otherwise all servers prefer the same eager set, so that few journals sync at once. A leader is **hot** if it proposes at least a
third of the hottest one's bytes, which each server reports with its heartbeats. Hot leaders are eager only where the
quorum needs them, and a leader then takes that part itself. A leader outside the eager set syncs lazily and has one more
eager follower. A replacement lasts for up to five heartbeats. If an entry takes three times the mean commit
latency (2 to 50 ms), the leader asks the lazy followers to sync it too, and replaces the eager ones
that were late.

## Moving leadership

Each shard has a preferred server, which spreads the leaders evenly. A leader transfers its shard to return it there, or because its own
disk is slow. A transfer holds back proposals until the target has the whole log. It is abandoned 200 ms after that log is committed, plus the time that the commit took. The leader then
steps down, and the target starts an election that overrides the voters' promises.

| Cause | Target |
|---|---|
| The preferred server is confirmed in all its shards, caught up, connected to a quorum and has had no slow sync for 3 s, and the leader's predecessor has been silent for 1.25 leases or 10 s | the preferred server |
| The leader's sync has taken 300 ms while followers committed past it | the most preferred voter that meets the same conditions |
| The leader is degraded, or is stopping | the same |
| The write of a new membership has taken 1 s | the same; without one, the most preferred voter that is caught up and has a newer membership, once the write has taken eight times as long as that voter's syncs |
| A checkpoint has taken 5 s and blocks proposals, while most peers' stores are healthy: their backlog has been under half of that limit for 5 s | the most preferred of those voters with a healthy store; each gets at most one shard a second |
| The leader is leaving or degraded, has a full disk or a stalled store or membership, or its sync has taken 3 s and over four times as long as the followers', and every voter has had a slow sync | the most preferred of the voters with the fastest syncs |

A new leader starts each snapshot again. So a shard that sends one neither returns to its preferred server nor moves for a sync of under 3 s.

After any change of leader, the requests that waited arrive at once. The new authority starts 256 of them in the first
iteration of its loop and 33 more in each further one, so that heartbeats and other shards get their turn.

## Checkpoints and snapshots

A checkpoint writes the committed entries of all shards to the store. It first appends every vote and
every later entry to the journal again, so the journal is trimmed up to the checkpoint's start even while
some shard has no leader. Servers stagger their checkpoints. One also starts 2 s after a burst of commits has ended.

Checkpointed entries that some voter lacks stay in memory, and beyond its limit move to the **retained log** in `data/retained-log/`. Every replica keeps them, so a change of leader
loses none. A follower streams from there after an outage, and after a snapshot. The files take up to `retained_log_percent` of the disk's spare space, which is what
remains beyond 1.5 times the threshold of a low disk. The oldest go first. They have checksums, are not synced, and are deleted at each start.

A follower that needs entries which its leader no longer retains receives a snapshot of the store: four
chunks in flight for each shard, and four shards at once from each leader. A transfer without progress for 3 s takes no slot from other followers. The leader lowers the rate, down to
half a chunk per heartbeat interval, while its commits take over twice their baseline latency plus 3 ms. After
50 such intervals without a recovery to the initial rate of two chunks, their median latency becomes the baseline.

Catch-up is resumable. Installed shards stay, and so do the complete segments of the
others. While the follower is down or cut off, the leader keeps the snapshot open, and then continues at the
follower's first missing segment. A shard's snapshot starts again only if its leader changes, if it makes no progress
for 30 minutes (20 s while the leader's disk is low, because an open snapshot keeps deleted rows), or if the leader's retained log no longer reaches back to it.

| `ReplicationOptions` | Default | Meaning |
|---|---|---|
| `checkpoint_bytes` | 48 MiB, from `checkpoint_mib` | Committed bytes that start a checkpoint; a quarter of it does for the shards that the server leads. An entry counts as at least an eighth of its rows at its leader. At 4 times this a server stops proposing, except for one full entry of each shard, after which mutations wait. At 8 times it stops appending. |
| `checkpoint_interval` | 10 s | Longest time between checkpoints |
| `retained_log_bytes` | 128 MiB | Checkpointed entries kept in memory because some voter lacks them |
| `recovery_log_bytes` | 1 GiB | The same, for logs that a responsive follower lacks |
| `retained_log_percent` | 25, from `server.toml` | The share of the disk's spare space for older ones. With 0, they are dropped |
| `snapshot_chunk_bytes` | 1 MiB | Size of a snapshot chunk |
| `pipeline.max_in_flight_entry_count` | 16 | Uncommitted entries of a shard |
| `pipeline.spare_eager_follower_count` | 1 | Eager followers beyond the f that a quorum needs |
| `pipeline.max_message_bytes` | 512 KiB | Size at which a message takes no further entry |
| `pipeline.max_unacknowledged_bytes` | 2 MiB | For each follower and shard |

## Limits

- A follower does not catch up while the commits during each snapshot exceed the leader's retained log.
- A server that restarts loses its retained log. A follower that still lacks those entries needs snapshots of the shards that return to that server.

## Tests

`replication_test` includes a seeded simulation with lost, duplicated and reordered frames, one-way
partitions, clock drift, pauses, stalled disks, crashes, wiped and rolled-back disks, journals and stores from different times, second processes with one id, clean restarts, and changes of membership.
It checks that no committed entry is lost, that read leases never overlap, that the contact bound holds and that all stores converge.

```
FIELDLOCK_FIRST_SEED=1 FIELDLOCK_SEED_COUNT=5000 build/release/bin/replication_test --gtest_filter='RandomFaults*'
```
