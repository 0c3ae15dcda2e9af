# Bug: Directory statistics show half of an unlink

State: open. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `half_unlink_in_statistics`

The direct statistics of a directory can include half of one unlink.

- Observed: a directory has one file of 100 bytes, whose inode is on another shard (it was renamed in). While one unlink is the only call in flight, a stat of
  the directory often gives one file and no bytes, which is the state neither with nor without that unlink:
  `FAIL: during 1048 unlinks, stats gave (file_count, bytes): {(0, 0): 3286, (1, 100): 2244, (1, 0): 335}`
- Repeated: 3 of 3 runs (335, 343 and 262 such answers, about 6% of the stats). Control (inode beside its name): PASS, 0 of 18,102.
- Cause (read; the control fits): the count is on the name's shard and the bytes on the inode's. `Gatherer::gather` (src/server/totals/gatherer.cc) reads each
  shard at its own moment, and each decides by itself whether a transaction counts (`Participant::wait_for_acknowledged_changes`,
  src/server/transaction/participant.cc). The home reads before the unlink is applied there, and the contributor waits for it and includes it.
- Same mistake (not run): a rename into or out of the directory (count without bytes, or the reverse), and `list` with `dirstat`.
- Found by an independent test of the recorded histories under faults, by a model that wrote none of the code.
