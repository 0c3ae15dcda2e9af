# Bug: An allocation beside a mapping replaces another mount's bytes with zeros

Found by an independent test of the mount's fixes, by a model. The script is `tests/reproductions/fallocate_beside_mapping_zeroes_records.py`.

## Symptom

A process stored a counter in a file's mapped header, while writers on two mounts took turns with `posix_fallocate`, `pwrite` and
`fsync`. In each file, 11 to 30 of the other mount's 31 records became zeros, without an error.

## Cause

From reading the code, not from a trace: the allocation [dropped the padded page](bug-mapped-store-zeroes-foreign-bytes.md) before its
reply, and the mapping read it again at once. The kernel still had its old size, and zeroed the page from there on. The page's image had
the records, so the writeback took the zeros for stores.

## Fix

If the file may have dirty pages, the allocation calls `raise_kernel_size` before its reply, as a change of attributes does.

## Tests

The script passed 28 of 28 runs with the fix. It depends on a race, and there is no deterministic test.

## Cost

If the mount has the file open with a handle that can be mapped for writing, an allocation that extends it writes back and drops all its
cached pages, twice. This was not timed.
