# Bug: upgrade beside cut off server

A server without any link to its peers is `up`, so `cluster upgrade` begins and stops the writes.

State: open. Found by an independent test of the operator's tools, by a model. Script: `tests/reproductions/upgrade_beside_cut_off_server.py`.
A cause that was only read in the code is a suspicion.

- Trigger: one server of 3 has lost its links to both peers, but its client port works. The cluster serves. Then `cluster upgrade`.
- Observed: `server 2 is up, and failed_links is []`. Status says "Recovery is waiting for these servers: 0 1", which are the healthy ones.
  The upgrade prints `Restarting server 0`, and then `writable files of 64, every 2 s: 64 0 0 0 0 0 0 0 0 0 0 0 0 0 0` and `0 of 32 shards serve`.
  The outage outlasts the restart: server 0 stays `catching_up`, because it cannot be confirmed without server 2. It was watched for 30 s.
- Repeated: 2 of 2. Control (the client port is cut too, so the command refuses): PASS.
- Cause (read): src/server/runtime/node/node.cc:126, `is_up` is "confirmed once, and no stalled loop", and needs no contact with any leader.
  src/cli/cluster/rolling_upgrade.cc:21-30, `find_health_problem`, trusts it, and ignores `awaited_servers` and `failed_links`.
- Same mistake (not run): a server that is far behind after a pause or a partition is `up` while it still receives snapshots.
