# Bug: Any user can end a mount that has a file size limit

State: open. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `mount_dies_of_sigxfsz`

A mount that runs with a file size limit dies of SIGXFSZ when any user writes beyond that offset.

- Observed: The mount runs under `ulimit -f 4096`. One pwrite at 5 MiB by a process without a limit: `pwrite returned ECONNABORTED, the
  mount's exit code is -25, and a read returned ENOTCONN`.
- Repeats: 5 of 5 runs
- Control: passes (offset 3 MiB)
- Cause: Confirmed by the exit code: nothing in src/ ignores SIGXFSZ (run_mount, src/mount/mount.cc:135).
- Same mistake elsewhere: Guess: fallocate, the takeover's copy, import and fieldlockd.
- Found by an independent test of the mount's contents, by a model that wrote none of the code.
