# Bug: declare lost rejects added server

With an old client.toml, `declare-lost` says that an added server does not exist.

State: open. Found by an independent test of the operator's tools, by a model. Script: `tests/reproductions/declare_lost_rejects_added_server.py`.
A cause that was only read in the code is a suspicion.

- Trigger: an admin's `client.toml` predates an `add-server` or `replace-server`. After a power loss, the added server does not return.
- Observed: with that file, status lists server 3 and says `run: fieldlock cluster declare-lost 3`. That command gives
  `server 3 does not exist; the ids are 0 to 2`, and no shard serves.
- Repeated: 2 of 2. Control (the updated file): PASS.
- Cause (read): `Cluster::declare_lost` (src/client/runtime/cluster.cc) checks the ids against `get_server_count()` before `get_status()`, which learns the added servers.
- Same mistake (read, not run): `Cluster::open_session` with the `session_server` of an added server.
