# Bug: fsync succeeds for bytes that the disk refused

Found on commit 05c7f69 by an independent test of the mount's contents, by a model. The scripts are in `tests/reproductions/`.

## Symptom

Two descriptors each wrote 1 MiB to a failing disk. The first `fsync` failed. The second and its `close` succeeded, and none of its bytes
were stored (`fsync_hides_disk_error`).

## Cause

All handles sync through one descriptor of the content file, and Linux reports a writeback error once for each descriptor. It was also
reopened after each change, and a new descriptor misses an error that another has seen.

## Fix

A failed sync raises the file's error count, which every open handle compares. The sync uses a descriptor that was opened before the first
write.

## Tests

The script.

## Cost

One more open of the content file before a first write, and up to one more descriptor for each written file.
