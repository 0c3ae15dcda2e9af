# Bug: EAGAIN is returned for a change that applied

Found on commit 05c7f69 by an independent test of programs on mounts, and of the mount's contents, by a model. The scripts are in
`tests/reproductions/`.

## Symptom

`link` (`link_reports_eagain_after_commit`), `open` with `O_EXCL` (`create_reports_eagain_after_commit`) and a write with `O_SYNC`
(`sync_write_applies_after_eagain`) failed with `EAGAIN`, which promises that nothing happened. The name or the bytes existed.

## Cause

Each waited again after its change: for deferred creates, for the kernel's check of the new file, or for the publication. Every such wait
ends with `EAGAIN`.

## Fix

`run_after_change` turns `EAGAIN` into `ETIMEDOUT` there. The same applies to a truncating `open` that lost a race for its name, and to
`fsync` and `close`, whose writes are published later.

## Tests

The scripts.

## Cost

Any `stat` of a file that this mount has created and still has open reports a timeout as `ETIMEDOUT`.
