# A cluster that 0.2.0 had initialized but never started did not serve

Found by an independent test of the servers' fixes, by a model.

## Cause

Only the file `first-start` tells a new server from [one that has lost its data](bug-sole-copy-empty-data-served.md), and 0.2.0 did not write it. Every server thus counted as rebuilding.

## Fix

`cluster start` writes the markers if each server's directory holds only its `server.toml`, no data exists, and the membership has never changed. A server that has run leaves `lock` and `pid` there.

## Tests

`never_started_old_cluster`, whose second half shows that a cluster that has run still does not serve without its data.

## What remains

A `fieldlockd` that is started by itself cannot know: its directory equals that of a reinstalled host. Its log names the step.
If nothing but the configuration files of a whole cluster is restored, `cluster start` now starts it empty, as 0.2.0 did.
