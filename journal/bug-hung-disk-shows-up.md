# Bug: A server with a hung disk is `up` and ready

State: open. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `hung_disk_shows_up`

A server whose disk has hung for 30 s is `up` and ready, so stopping another one ends all writes.

- Trigger: the file system of one server of 3 is frozen for 30 s under writes.
- Observed: `server 2 is up, with the flags []`; `its /readyz gives 200`. Stopping server 0, as for maintenance, then gives `0 of 64 writes succeed`.
  Status then says `16 of 32 shards serve`, does not name server 2, and advises `fieldlock cluster declare-lost 0`, the healthy server.
- Repeated: 3 of 3. Control (the server is paused): PASS.
- Cause (read): src/server/runtime/node/node.cc:126. `is_up` is "confirmed once, and no stalled loop"; neither the age of the journal's sync nor the lag counts.
  node_exposition.cc:129 derives /readyz from it.
- Same mistake (not run): `cluster upgrade` begins when all are `up`, so it would cause this outage.
- Found by an independent test of the servers' recorded and suspected faults, by a model that wrote none of the code.
