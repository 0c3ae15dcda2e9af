# Bug: A frozen data directory blocks the start and the end of a mount

State: the start and the unmount are fixed; the exit of the process is open. A regression of [the token](bug-data-directory-clone-loses-writes.md). Found by an independent test of the data directory and the import, by a model:
`frozen_data_directory_blocks_mount`, which still fails at its second check. The test of the fixed part is `frozen_data_directory_blocks_start`.

- **Symptom.** During `fsfreeze`, a new mount did not start, and an idle one did not exit on SIGTERM.
- **Cause.** The replacement of the token creates a file, which waits for the thaw. It also held up that mount's checks of the directory.
- **Fix.** A separate thread first removes an absent name, which waits in the same way. If that takes over 3 s, the token stays.
- **Not chosen.** A timeout for the creation itself: on a slow disk the token would never change. A probe in a child process: it would close a duplicate of each content descriptor, which is a flush on NFS.
- **Cost.** A start on a frozen directory takes 3 s longer.
- **Remains.** The process cannot end before its probing thread does. A freeze that begins between the probe and the creation still blocks the caller.
- **Tried for the exit.** A probe that does not block. On a frozen ext4 of Linux 7.3, a write with `RWF_NOWAIT` and an empty write both blocked. `access`, the flags of `statvfs` and an `open` for writing gave the same results as before the freeze.
- **Considered, and not built.** A probing process that is forked once, before any content file is open. It would outlive the mount in the same wait, and keep the file system busy.
