# Bug: renames fill the disks until no delete succeeds

State: fixed. Script: `renames_fill_disk`. Found by an independent test of replication, disks and membership, by a model that wrote none of the code.

- **Symptom.** After `ENOSPC`, renames of 23% of the files to names of 255 bytes used up the disks. Then no unlink succeeded, also after a restart.
- **Cause.** `is_growth` counted no rename, although one can add 250 bytes to a file that took 40.
- **Fix.** On low disks, `plan_rename` refuses a rename to a longer name that replaces nothing. Batched renames use the same function. Publishing `NAME.tmp` as `NAME` continues.
- **Not changed.** Explicit locks also add rows, of a few dozen bytes each and at most 256 for a session, and programs take them in order to delete. They were not shown to fill a disk.
- **Tests.** The script, and `DiskSpaceTest.LowDisksRefuseOnlyTheRenamesThatAddBytes`. **Cost.** Such a rename now fails with `ENOSPC`, as it can on a local file system.

## Found in the first fix

By an independent test of that fix, by a model that wrote none of the code. Each is fixed, and its script is its test.

`equal_length_renames_fill_disk`: the guess that equal lengths were harmless was wrong, because random names replaced ones that compressed well. Refusing all renames on low disks would have
stopped ordinary jobs early. A second state, `DiskState::critical`, begins when half of the margin is used too. Only then must a new name be a part of the old one.
