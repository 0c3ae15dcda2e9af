# Bug: An open directory cannot be listed after a chmod

State: open. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `readdir_rechecks_mode`

A listing through an open directory descriptor fails with EACCES after a later chmod.

- Observed: uid 1000 opens its directory, calls `fchmod(0300)`, and lists the descriptor: `EACCES (local file system: ['file'])`.
- Repeats: 3 of 3. Control (mode 0700): PASS.
- Cause (by reading): `DirectoryStream::read_page` (directory_stream.cc:26) sends each `List` with the opener's credentials, and the cluster checks
  the mode each time. There is no equivalent of `is_open_for_writing`. So a chmod elsewhere can also fail a large listing between two pages (guess).
- Found by an independent test of programs on mounts, by a model that wrote none of the code.
