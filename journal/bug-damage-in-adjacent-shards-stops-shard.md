# Bug: damage in adjacent shards stops one of them

One flipped bit on each of two of three servers, in rows of adjacent shards, stops the first of these shards, although each row has two intact copies.

State: open. Found by an independent check of the manual's contradictions, by a model. Script: `tests/reproductions/damage_in_adjacent_shards_stops_shard.py`.

- The script of [the earlier bug](bug-damage-in-different-shards-stops-cluster.md) was changed to choose distant shards after a failing run. This
  one has the case that it thus left out.
- Observed: 31 of 32 shards serve, and 62 of 64 xattrs are readable, in 2 of 2 runs. Control (one server is damaged): PASS.
- Cause (suspected): a server's salvage loses each shard whose scan reads the bad block, and the scan of a shard ends in the first block of the next.
- Untried fix: end a table's blocks at each shard boundary, and stop a scan by the index instead of by the next key.
