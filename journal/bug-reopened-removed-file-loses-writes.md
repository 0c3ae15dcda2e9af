# Bug: reopened removed file loses writes

A removed file that an O_PATH descriptor or a bind mount keeps in use loses fsynced writes at its last close.

State: open. Found by an independent test, by a model. Script: `tests/reproductions/reopened_removed_file_loses_writes.py`.
A cause that was only read in the code is a suspicion.

- Observed, with one mount and no fault: bind-mount a file, replace its name, rewrite it through the bind mount with `O_TRUNC`, `fsync`, `close`, and read it again:
  `rewrite_through_bind_mount returned b'first bytes' (local file system: b'later bytes')`. The same through `/proc/self/fd` of an `O_PATH` descriptor.
- Repeats: 2 of 2 runs. Control (an ordinary descriptor stays open): PASS.
- Cause (read): an orphan's private copy belongs to the `OpenFile` (src/mount/orphan_contents.cc), which `OpenFileTable::release_file` destroys at the last release, although
  the kernel still holds the inode. The next open reads the old generation. `bound_removed_file_is_reclaimed` has the same root.
