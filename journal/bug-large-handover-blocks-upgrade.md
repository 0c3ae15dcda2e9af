# Bug: A shard does not serve after the upgrade from 0.1.0

State: open. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `large_handover_blocks_upgrade`

After the upgrade, a shard does not serve if 0.1.0 left a prepared split with very many results.

- Trigger: 0.1.0 has 8.8 million stored results on one shard, and logs them as the prepared handover of a split. 0.1.0 is then stuck on that shard too.
- Observed after the upgrade: `31 of 32 shards serve`; `60 of 64 files are writable` after 60 s. From a saved copy it was still so after 172 s, the longest wait.
- Repeated: 2 of 2, and 2 of 2 starts of a copy from a third run. Control (the same results, no split): PASS. With 3.2 million results: PASS, 1 of 1.
- Cause (a guess from one stack sample): the leader's `store-read` threads use a whole core, in `scan_range` (src/server/storage/range_scan.cc:39) -> `Seek` -> `LZ4_decompress_safe`.
  So each page of the recovery scan (shard_state.cc:70) seems to decompress the block of the huge prepared row again.
- This is NOT the frame limit: the entry appears to compress to about 48 MB (segment sizes), and was replicated. With 13.2 million results, a server exceeded the script's
  limit of 7,000 MiB before the upgrade, so an entry over 64 MiB remains untested.
- Found by an independent test of the servers' recorded and suspected faults, by a model that wrote none of the code.
