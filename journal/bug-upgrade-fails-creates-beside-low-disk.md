# Bug: An upgrade fails creates, or leaks contents

State: fixed. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `upgrade_fails_creates_beside_low_disk`

`cluster upgrade` makes creates fail with ENOSPC if one server is low on disk space.

- Trigger: one of three servers is low on disk space, which is invisible to clients and starts before a disk is half full. Then `cluster upgrade`, with restarts that take 4 s.
- Observed: `the upgrade exited with 0; creates returned {'ok': 1001, 'ENOSPC': 1887}`. ENOSPC is not retryable. The command gives no warning.
- Repeats: 5 of 5. With the built-in restart of an empty store, which is much faster: 0 of 1. Control (no low disk): 2 of 2 pass.
- Cause: the command ignored `is_disk_low`. While another server was silent, no quorum with space remained, so the servers refused growth as the manual says.
- Fix: `find_stop_problem` refuses to stop a server if F others are low. The command checks that for all its servers before it begins, and again before each one.
- Tests: the script, and `UpgradeCheckTest.AMajorityWithDiskSpaceMustRemain`.
- Cost: such a cluster needs more space first, or restarts by hand.
- Found by an independent test of the operator's tools, by a model that wrote none of the code.

## `upgrade_leaks_emptied_contents`

The contents of a file that release 0.1.0 truncated to 0 are never freed, and scrub then reports a problem.

- Trigger: plain use. Under 0.1.0 a written file is truncated to 0, by O_TRUNC or `set_size`. Upgrade by the changelog, with its one `quarantine`. Remove the file later.
- Observed after 5 retentions: `the buckets still hold files of [0, 33] bytes; scrub exited with 4 and 2 unknown_contents`. After `set_size`, the whole old contents stay.
- Repeats: 5 of 5. Control (the files are not emptied): 2 of 2 pass.
- Cause (from the code; the control confirms it): src/server/namespace/rows.h `may_have_contents` is false for a row of format 1 with `written_size` 0, though 0.1.0 left a content file.
  So link_steps.cc:52 writes no removal record. The `quarantine` after the upgrade skips the file, because content_service.cc:63-64 calls it `future`.
- Fix: in an upgraded namespace, `quarantine` takes the write lock of an inode that has a content file but no content state, checks that again, and moves the file.
  A removal record for every such inode would instead pile up in clusters without mounts.
- Tests: the script, by hand, and `UnboundReleasedData.QuarantineTakesTheContentsOfAnEmptiedFile`.
- Cost: two commits for each such file.
- Found by an independent test of the operator's tools, by a model that wrote none of the code.
