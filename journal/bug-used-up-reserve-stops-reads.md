# Bug: a used-up reserve stops reads and deletes

The changelog says that reads and deletes continue on a full disk. The manual says that writes wait once the reserve is gone, and does not mention reads.

State: open. Found by an independent check of the manual's contradictions, by a model. Script: `tests/reproductions/used_up_reserve_stops_reads.py`.

- Trigger: another program keeps filling the disks of all three servers, so it also takes the space of the released reserves.
- Observed: writes stopped after about 8,500 chmods. A new session then completed 0 of 64 stats and 0 of 64 unlinks in 10 s each, while
  `cluster status` said that all shards serve. Control (the disks are filled once): 64 of 64.
- Cause: a delete needs a commit, and the journals have no space. Why reads wait was not traced. They may wait for the chmods that
  cannot commit, or for the journaled registration of a new holder of grants.
- Untried fix: release the reserve by reusing its blocks as journal segments, so that no other program can take them.
