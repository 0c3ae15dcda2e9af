# Bug: restored cluster adopts old membership

A cluster that was created for a restore takes the `membership` file of the backup's cluster for its own.

State: open. Found by an independent test of the operator's tools, by a model. Script: `tests/reproductions/restored_cluster_adopts_old_membership.py`.
A cause that was only read in the code is a suspicion.

- Trigger: the new cluster has the backup's `--name-hash-seed`, as maintenance.md advises. One of its servers starts on a host of the old cluster, with the new `server.toml`
  and without `data/`. The old `membership` file lies beside `server.toml`, outside `data/`, and is still there.
- Observed: no warning. The other servers adopt the foreign membership, and write it to their own files:
  `writable files of 64, every 2 s: 0 0 0 0 0 0 0 0`; servers 1 and 2 are `removed`, `0 of 32 shards serve`, `Recovery is waiting for these servers: 3 4`, which never existed here.
  It is the same after that server has returned to its own directory and all have restarted.
- With an old cluster that had shrunk to one server (1 probe), the reused host's server aborted instead: `raft_group.cc:70: invariant violated: a term has one leader`.
- Repeated: 2 of 2. Control (a random seed; the server exits with "belongs to another cluster"): PASS.
- Cause (read; the control confirms it): src/common/config/membership_file.cc ties the file to its cluster only by a checksum that is seeded with `name_hash_seed`,
  and not by `cluster.id`. Peers then accept any valid membership with a higher version (`MembershipLearner::learn_membership`).
