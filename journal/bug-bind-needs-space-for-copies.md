# bind needed space for whole copies

**Found by** an independent test of the operator's tools, by a model. Script, which is also the test: `bind_needs_space_for_copies`.

**How it showed.** A file of 60 MiB had grown by a byte since the backup, with 40 MiB free. `bind` failed with `ENOSPC`, and left a partial copy that filled
the file system. Neither cluster could then be mounted.

**Cause.** `Quarantine::copy_file` copied each extended file whole, and kept its output after an error.

**Fix.** Whole copies share a budget of 7/8 of the free space. Beyond it, only the bytes after the backup's size are copied, and the file is reported. A failed copy is removed.
A hard link would need no space, but the restored cluster's writers change the file in place.

**Cost.** For such a file, the quarantine alone no longer has the leading bytes; they stay in the data directory until the restored cluster changes them.
`bind` still fails, repeatably, if the added bytes alone do not fit.
