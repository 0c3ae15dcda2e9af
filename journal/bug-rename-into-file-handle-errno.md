# A rename below a file's handle had the wrong error

**Found by** an independent test of the namespace, locks and totals, by a model. Script, which is also the test: `rename_into_file_handle_errno`.

**How it showed.** `rename((directory, "missing"), (file, "x"))` gave `ENOENT` or `EACCES` instead of `ENOTDIR`, if the file was on another shard.

**Cause.** The planner took any cached ownership for that of a directory.

**Fix.** The planner uses no cached ownership of another type of inode. It reads the ownership and the type under a lock instead.

**Cost.** None for directories.
