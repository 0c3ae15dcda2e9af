# `cluster start` omitted the server of an interrupted `add-server`

**Found by** an independent test of upgrades and membership commands, by a model. Script: `interrupted_add_server_never_completes`.

**How it showed.** After a Ctrl-C between the commit and the launch, `cluster start` reported success without the new server, and `cluster wait` never returned.

**Cause.** Only the membership commands wrote a new member's files, and only `add-server` launched it.

**Fix.** Once the known servers serve, `cluster start` updates the files from the cluster's membership, and launches the members that it has gained.

**Open.** `cluster start` fails before that if a server that is being replaced cannot start (`interrupted_replacement_of_broken_server`). `cluster wait` then writes the new server's files, and `fieldlockd` must be started by hand.
Letting `wait` launch it was rejected: it cannot tell a local server from one that `--hosts` added and that the operator starts.
