# Bug: One bad block discards all of a server's shards; two such blocks stop the cluster, and three lose data

State: open. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `damage_in_different_shards_stops_cluster`

One flipped bit on each of two servers, in different shards, stops every shard for good.

- Trigger: one flipped bit on server 0, one in another shard on server 1, and then the recommended `scrub`.
- Observed: scrub prints `0 problems`, and then `0 of 32 shards serve`, `rebuilding after damage to their data: 0 1`, `0 of 64 xattrs are readable` after 40 s.
  With a third bit on server 2, in a third shard, the manual's remedy gives `every shard serves: True` and `11 of 64 xattrs are readable`, though each row had two intact copies.
- Repeated: 3 of 3; `--three` 1 of 1. Control (one damaged server): PASS.
- Cause (read): src/server/runtime/data_directory.cc, `move_damaged_files`, discards the journal and every shard for one bad block, without asking whether
  another server is rebuilding. Scrub reads all replicas at once, so it triggers all latent damage together. election.cc, `is_unanimous`, then lacks a quorum.
- Found by an independent test of the servers' recorded and suspected faults, by a model that wrote none of the code.
