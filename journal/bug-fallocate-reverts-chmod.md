# Bug: An fallocate undoes a chmod

Found on commit 05c7f69 by an independent test of programs on mounts, by a model. The scripts are in `tests/reproductions/`.

## Symptom

Beside `posix_fallocate` on one mount, `chmod 2775; chmod 600` on another left mode 775 in 28 of 150 rounds (`fallocate_reverts_chmod`).

## Cause

The kernel cleared setgid by a getattr, and then a setattr of the whole mode without that bit.

## Fix

The mount sets `FUSE_HANDLE_KILLPRIV`. The kernel then sends a setattr without fields, and the cluster clears the bits in one change.

## Tests

The script.

## Cost

None.

## Rejected options and what remains

`FUSE_CAP_HANDLE_KILLPRIV` has no effect, because libfuse 3.14 never sends it. The mount adds the flag to the reply itself.
