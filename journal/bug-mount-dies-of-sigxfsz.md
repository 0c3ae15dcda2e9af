# Bug: Any user can end a mount that has a file size limit

Found on commit 05c7f69 by an independent test of the mount's contents, by a model. The scripts are in `tests/reproductions/`.

## Symptom

Under `ulimit -f 4096`, one `pwrite` at 5 MiB ended the mount with SIGXFSZ (`mount_dies_of_sigxfsz`).

## Cause

The signal had its default action.

## Fix

The mount ignores it, so the write fails with `EFBIG`.

## Tests

The script.

## Cost

None.
