# Bug: upgrade beside hung disk

`cluster upgrade` begins beside a server whose disk hangs, and stops all writes of a serving cluster.

State: open. Found by an independent test of the operator's tools, by a model. Script: `tests/reproductions/upgrade_beside_hung_disk.py`.
A cause that was only read in the code is a suspicion.

- Trigger: the file system of one server of 3 is frozen. The cluster serves. Then `cluster upgrade`.
- Observed: `Restarting server 0`, then `writable files of 64, every 2 s: 64 23 23 23 23 23 23 23 23 23 23 23 23 23 23` and `16 of 32 shards serve`.
  Server 0 stays `catching_up`, so the outage outlasts its restart. Server 2 is still shown as `up`.
- Repeated: 2 of 2. Control (server 2 is paused, so the command refuses): PASS.
- Cause (read): src/cli/cluster/rolling_upgrade.cc:21-30 trusts `is_up` (src/server/runtime/node/node.cc:126), which ignores the journal's sync age and the lag.
