# Bug: A rename below a file's handle has the wrong error

State: open. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `rename_into_file_handle_errno`

A rename whose destination is below the handle of a regular file gives ENOENT or EACCES instead of ENOTDIR.

- Observed: `rename((directory, "missing"), (file_handle, "x"))`, with the file on another shard than the source directory:
  `root got ['ENOENT'] (local file system: ENOTDIR); uid 1000 got ['EACCES'] (local file system: ENOTDIR)`
  With both on one shard the answer is ENOTDIR.
- Repeated: 3 of 3. Control (the destination as a path): PASS.
- Cause (from the code): `read_directory_ownership` (src/server/namespace/mutation_planner.cc:81) returns `FileType::directory` for any cached ownership;
  `Reader::find_ownership` (src/server/session/reader.cc) does not check the type. With an absent source, rename.cc:114 relies on that check alone.
- Same mistake elsewhere: the other callers validate the type through the name's placement, so none was found.
- Found by an independent test of the namespace, locks and totals, by a model that wrote none of the code.
