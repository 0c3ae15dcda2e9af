# A cluster that 0.2.0 had initialized but never started does not serve

Found by an independent test of the servers' fixes, by a model.

## Cause

Only the file `first-start` tells a new server from [one that has lost its data](bug-sole-copy-empty-data-served.md), and 0.2.0 did not write it. Every server thus counted as rebuilding.

## Attempt, undone

`cluster start` wrote the markers if each server's directory held only its `server.toml` (6332f99). But a cluster of which only the configuration was restored looks the same, and then served an empty namespace
without an error. That is worse than a refusal whose log names the step, so the bug stays open.

## Test

`never_started_old_cluster`, an expected failure.
