# Bug: A mount with a short timeout never recovers a dead writer's bytes

Found on commit 05c7f69 by an independent test of the mount, by a model. The scripts are in `tests/reproductions/`.

## Symptom

With `--timeout-ms 1000`, each read returned the old size, for good (`short_timeout_never_recovers_writer`).

## Cause

A request recovered the size after one lease from its own start, and ended before that.

## Fix

It recovers after one lease or half of the timeout, whichever is shorter. The writer keeps its lock, so an early recovery loses nothing.

## Tests

The script, and `Mount.AMountWithATimeoutBelowTheLeaseRecoversADeadWritersBytes`.

## Cost

None.
