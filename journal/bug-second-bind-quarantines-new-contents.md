# Bug: A second bind quarantines all contents that were written since the restore

Fixed. Found by an independent test of the operator's tools, by a model. Commit 05c7f69 does not have it. The script is
`tests/reproductions/second_bind_quarantines_new_contents.py`.

## Symptom

A restored cluster resumed on a new directory. The backup of the old directory was then copied into it, with its `identity.toml`. The `bind` that the
mount recommended moved every newer file to the quarantine.

## Cause

A bind is taken for the first of its epoch unless `former-epochs/` names that epoch. Neither a first bind nor a forced bind of an empty directory wrote that record.

## Fix

Each bind records its epoch after its check of the contents, and before it gives the directory that epoch.

## Tests

The script.

## Cost

One empty file for each epoch. A directory that release 0.2 has bound lacks the record.
