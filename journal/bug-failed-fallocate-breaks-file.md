# Bug: A failed fallocate leaves the file unreadable

Found on commit 05c7f69 by an independent test of the mount, by a model. The scripts are in `tests/reproductions/`.

## Symptom

A slow `posix_fallocate` failed with `ENOSPC` beside a `stat` on another mount. The file's fsynced record then gave `EIO`
(`failed_fallocate_breaks_file`).

## Cause

The allocation extended the content file, the other mount published that length after one lease, and the writer then cut the file back.

## Fix

The mount allocates with `FALLOC_FL_KEEP_SIZE`, and extends the file only after a success. NFS lacks that flag; there a partial extension
stays, and counts as a write.

## Tests

The script.

## Cost

One more system call.
