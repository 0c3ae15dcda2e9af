# Change of membership

## Problem

Servers must join and leave under load. Any restart may be a disk rollback, so a voter can return with an old
configuration, and read leases and grant recovery both assume a known set of servers.

## Where the configuration lives

| Option | Cost |
|---|---|
| Single-voter changes in each shard's log | Growing from 8 to 16 servers takes at least 8 changes in each of 32 shards. Entries, truncation, checkpoints and snapshots must all carry the configuration, and a wiped `data/` forgets it |
| The operator's files are the only source | Two copies of the directory can issue different values for one version |
| One sequence of versions for the cluster, outside the shards' logs (chosen) | One more Raft group, and a barrier across all shards between phases |

With one agreed sequence, a shard's configuration is a function of a version number. The log, the store and the
snapshots are unchanged. The version is kept in a file outside `data/`: after growth from 3 to 7 servers, three
wiped disks are tolerated, and the three initial servers must not then win a recovery election as a new cluster.

Joint quorums replace single-voter steps. A change of any size is four versions, and replacing a crashed server
never passes through an even or a smaller set of voters.

The barrier has a price: one shard without a quorum, or one absent learner, delays the change for all shards.
A change can be amended while it is learning, because the quorums have not changed yet.

## A leader can skip versions

Versions arrive by gossip, so a deposed leader that does not know it yet can jump from learning to retiring. Its
learners may have acknowledged entries that the next leader overwrote, and they would form a quorum of the new
configuration. It therefore counts only responses to requests that it sent after it learned the version. This
costs each shard one round trip for each version.

## Shards

Inode numbers contain their shard, so adding shards would spread only new directories. The count stays fixed, and
the default of 4 for each server lets leadership spread over a cluster four times as large.

Placement is a function of the ordered list of servers, because layouts rely on consecutive shards having different
leaders. A change of the list's length therefore reassigns most shards. At the default tolerance that moves
little, since nearly every server has every shard; at a low tolerance it copies most of the data.

## Measurement

`hot-directory` at 1,000 jobs/s, with the initial `client.toml`, on one 32-core machine whose load average was 60
to 80 from other work:

| Step | Duration | Job p99 of the worst second |
|---|---|---|
| 8 servers, before the change | | 41 ms |
| Growth to 16 servers | 6.4 s | 124 ms |
| Replacement of one | 6.0 s | 85 ms |
| SIGKILL of 7, all that the client's file listed | | 1,535 ms |

No request failed, and 71.7 million checks found no violation.

## Failures

The random simulation found two liveness bugs and no safety violation:

- A leader that became the sole voter never committed the entry that was in flight, because only a response or a
  sync recomputed the commit index.
- A new server starts with version 0, in which its id exceeds the server count, so the stagger of its first
  checkpoint was several intervals.

With the vote rule removed, the simulation fails at seed 339, and without joint quorums at seed 49. Without the test
for a settled group it passes 400 seeds, probably because the wait of one lease usually has the same effect. A unit
test covers that rule.

## The protocol and its details

A command returns when its change is complete, or fails after an hour. Interrupting it does not stop the change; `cluster start` launches a new local server that it has not started.
It outlasts outages: it waits 15 s for the first answer of any server, and 60 s for the change to commit.
A removed server that runs from `DIR` is stopped; stop one on another host yourself. Its directory may then be
deleted. Ids are never reused.

No existing `server.toml` changes. An old `client.toml` works while one server that it lists is running, because
clients learn the added addresses from any server. A server also sends them to its idle sessions, and the sessions of a process share them.
A process with no open connection learns nothing, so it needs one of the servers that it knows.

A change needs a quorum of each shard's current voters and of its future ones, and every server that gains a copy. A command refuses a change
whose future quorums need a server that does not answer. While a change waits for a server, the old voters keep serving, and another command can
amend it: `remove-server` on the absent server lets it continue.

Writes slow down for a server that gains a copy and falls behind the log, until it is confirmed, and also afterwards if a future quorum needs it. A shard then commits half as many bytes as
that server acknowledges, but at least one entry every 0.5 s. That ends after 20 s without progress.

The membership is a sequence of versions. An extra Raft group commits them, and its leader advances the phases.
Servers learn a version from their neighbors, and write it to the file `membership` before they act on it.

| Phase | Quorum | The next phase begins when each group is settled, and |
|---|---|---|
| learning | old voters | every learner is confirmed and responds, and a majority of the new voters keeps up |
| joint | a majority of the old voters and of the new | no leader is leaving, and one lease has passed |
| retiring | new voters | one lease has passed, so that the departing servers hold no grant |
| stable | new voters | an operator requests a change |

A revocation takes one more version in the current phase, whichever that is. It does not restart the wait of one lease.

A group is **settled** when a confirmed quorum has the version and the leader's log as of that version, and keeps up. A server
**keeps up** if it was caught up within the last 2 s, or lacks at most 2 MiB. These
rules keep the guarantees of replication and of leases:

1. A server refuses its vote to a candidate with an older version. This includes a removed server, whose
   `membership` file is its tombstone.
2. A leader that learns a version discards the acknowledgements that it had, because a later leader may have
   overwritten what a learner acknowledged.
3. A server is confirmed only when it has its leader's version. One that belongs to no group is `up` only after a leader
   has verified its version, because its disk may predate its own addition.
4. A server gets server leases from the joint phase in which it joins until the retiring phase in which it
   leaves.
