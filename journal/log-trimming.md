# Trimming the shared journal and the logs in memory

## Journal

All shards share one journal, which is trimmed by prefix. Tracking the oldest needed record of each shard
would let one shard without a leader pin the journal forever. Instead a checkpoint appends all votes and all
entries that it does not cover again, normally a few for each shard, and trims up to those copies.

A crash may keep only some copies. Replay therefore ignores an entry whose index and term it already has;
treating it as an overwrite would truncate acknowledged entries.

## Memory

Leaders announce the index that every voter holds, and everyone drops checkpointed entries up to it. A
healthy cluster retains nothing, and a new leader can still serve a voter that is down from its log.

## What failed

- **One retention budget.** When a snapshot transfer outlasted the retained log, the follower needed another
  snapshot, forever: 15 in 10 s in one simulated run. Logs with a recovering follower now have their own,
  larger budget. Stopping the shard's writes instead would turn one server's recovery into an outage.
- **No transfer to a backlogged server.** Under sustained store overload every server is backlogged at
  times, so leadership never returned (3 of 6,000 seeds). Only a stalled checkpoint now disqualifies a server.
- **One backlog limit for leaders and followers.** Two of 6,000 seeds still never rebalanced: at saturation a
  lagging follower could apply no faster than the quorum. Followers now accept twice the backlog at which
  leaders stop proposing.
