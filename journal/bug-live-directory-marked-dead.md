# Bug: a directory with files appears empty after a racing `rmdir` or rename

State: fixed. Script: `live_directory_marked_dead`. Found by an independent test of the mount, by a model that wrote none of the code.

- **Symptom.** B renamed `current` to `archive` while A renamed `next` onto `current`. On A, `archive` then listed as empty and refused creates, for as long as
  a file in it was open. An `rmdir` beside an exchange did the same.
- **Cause.** After a successful reply, `vfs_rename` (fs/namei.c) sets `S_DEAD` on the directory that the kernel's lookup found, and so does an `rmdir`. The mount sent only
  names, so the cluster removed whatever had the name by then.
- **Fix.** `Rmdir::expected_inode` and `Rename::expected_target` name the directory of the calling thread's lookup. A plan that would otherwise succeed fails if
  it differs. If that directory no longer exists, marking it is right, and the mount repeats the call without the condition. So processes that only create, replace and remove
  a directory never see `ESTALE`. Otherwise `ESTALE` makes the kernel repeat its lookups.
- **Rejected.** The same condition for files: concurrent renames onto one name would pay for it, and the kernel keeps no such mark for a file.
- **Tests.** The script, `Mount.AnRmdirOrARenameWithAnExpectedDirectoryRemovesNoOther` and `MountRaces.ConcurrentRemovalsAndReplacementsOfOneDirectoryNameGiveNoEstale`.
- **Cost.** Two fields in the protocol. A call that loses the race in both of the kernel's attempts fails with `ESTALE`, and changes nothing.
- **Remains** (read, not reproduced). For a caller outside the mount's PID namespace, the mount takes the latest lookup of the name by any thread. If another thread
  looks it up between the remote rename and the request, the condition names the wrong directory.
