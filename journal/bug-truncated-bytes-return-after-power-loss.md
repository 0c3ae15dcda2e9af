# Bug: Truncated bytes return after a power loss

Found on commit 05c7f69 by an independent test of the mount's contents, by a model. The scripts are in `tests/reproductions/`.

## Symptom

After `ftruncate`, `fsync`, a small write and a power loss of the data directory, 1,047,576 truncated bytes were readable again
(`truncated_bytes_return_after_power_loss`).

## Cause

The next writer cut the content file without a sync, and then journaled a valid tail. The power loss restored the old length.

## Fix

`WriteLock::open_contents` syncs the cut before the tail becomes valid. It also syncs a file that has the right length already, because a
dead mount may have cut it.

## Tests

The script.

## Cost

One `fdatasync` at the first write after a truncation to a size other than 0.
