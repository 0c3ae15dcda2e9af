# `cluster start` omitted the server of an interrupted `add-server`

**Found by** an independent test of upgrades and membership commands, by a model. Script: `interrupted_add_server_never_completes`.

**How it showed.** After a Ctrl-C between the commit and the launch, `cluster start` reported success without the new server, and `cluster wait` never returned.

**Cause.** Only the membership commands wrote a new member's files, and only `add-server` launched it.

**Fix.** Once the known servers serve, `cluster start` updates the files from the cluster's membership, and launches the members that it has gained.

**A server that cannot start.** `cluster start` failed before that if the server that is being replaced exited (`interrupted_replacement_of_broken_server`). Now a failed start asks the running servers for a newer
membership and starts again with it, and the exit of a server that the change removes is no failure.
Letting `wait` launch the new server was rejected: it cannot tell a local server from one that `--hosts` added and that the operator starts.

**All servers stopped.** The failed start had stopped them again before it asked (`interrupted_replacement_after_cluster_stop`, from an independent test of this fix, by a model). It now waits up to 15 s until each server that it has launched answers or exits, and stops them afterwards. The first answer is not enough, because that server may lack the change.
The script still fails: the new server starts, but the shards wait for the broken one until `cluster declare-lost`, after which the change completes.
