# bind needed space for whole copies

**Found by** an independent test of the operator's tools, by a model. Script, which is also the test: `bind_needs_space_for_copies`.

**How it showed.** A file of 60 MiB had grown by a byte since the backup, with 40 MiB free. `bind` failed with `ENOSPC`, and left a partial copy that filled
the file system. Neither cluster could then be mounted.

**Cause.** `Quarantine::copy_file` copied each extended file whole, and kept its output after an error.

**Fix.** Whole copies share a budget of 7/8 of the free space. Beyond it, only the bytes after the backup's size are copied, and the file is reported. A failed copy is removed.
A hard link would need no space, but the restored cluster's writers change the file in place.

**Cost.** For such a file, the quarantine alone no longer has the leading bytes; they stay in the data directory until the restored cluster changes them.

## Whole copies took the space of the tails

**Found by** an independent test of the restore, by a model. Scripts, which are also the tests: `bind_fills_disk_with_whole_copies` and `bind_fails_without_space_for_tails`.

**How it showed.** With 29 MiB free and 20 MiB of added bytes in 20 files, each `bind` failed with `ENOSPC`.

**Cause.** The budget went to whole copies in the order of the scan, on the guess that all tails would fit into the last eighth. Any copy that did not fit ended the command.

**Fix.** The copies follow the scan, and whole ones get only what all tails leave. A tail that does not fit is reported, and `bind` continues. A temporary file of 256 KiB then keeps the space for the identity.

**Cost.** The added bytes of a file without any copy stay only until the restored cluster writes it. The report says so. Refusing instead would leave no way to mount and delete files.

## Buckets and inodes were not counted

**Found by** an independent test of the previous fix, by a model. Script, which is also the test: `bind_fills_disk_with_quarantine_buckets`, by hand also with `--inodes`.

**How it showed.** With many small extended files, each `bind` failed with `ENOSPC` in its final steps.

**Cause.** The temporary file was made only if the estimated tails exceeded the budget. The estimate omits the quarantine's buckets, and inodes.

**Fix.** Before any copy, `bind` reserves 8 inodes and up to 256 KiB.

That reserve at first took all space beyond the tails, so on a nearly full disk it displaced copies that fit: `bind_reserve_displaces_quarantine_copies`, from an independent test of the fix, by a model.
It is now an eighth of the free space, between 32 and 256 KiB.
