# Bug: Deleted contents return after a power loss, and are never freed

Fixed. Found by an independent test of the operator's tools, by a model. The script is `tests/reproductions/contents_leak_after_power_loss.py`.

## Symptom

The data directory lost power within its file system's commit interval after a mount had deleted contents. Five retentions after the restart,
the contents of 200 removed files remained, and scrub reported them as unknown.

## Cause

The reclaimer erased the removal records right after the unlinks. The erasure was durable, and the unlinks were not.

## Fix

It syncs each record's bucket after a batch of unlinks, also if the file was absent, because a killed mount may have unlinked it.

## Tests

The script.

## Cost

One `fsync` of a directory for each record. The first of a batch commits the others' unlinks on a journaling file system.
