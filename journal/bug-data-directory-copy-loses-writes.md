# Bug: Two copies of the data directory are used at once

State: open. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `data_directory_copy_loses_writes`

Mounts on two copies of the data directory lose fsynced writes with no error.

- Observed: `B read b'version 1' after A's fsync of b'version 2' gave no error`. Neither mount logs anything.
- Repeats: 4 of 4. Control (both mounts on the copy): PASS.
- Cause (by reading): `DataDirectory::open` (src/mount/data_directory.cc) compares only `identity.toml`, which a copy shares.
- Found by an independent test of the mount's recorded and suspected faults, by a model that wrote none of the code.
