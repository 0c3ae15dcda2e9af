# Bug: A dead writer's bytes or mtime are lost or stay unpublished

State: open. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `library_change_after_dead_writer`

A size or time that the library sets is not ordered after the returned writes of a killed mount.

- Observed: A writes 1,000 bytes and is killed. Library truncate to 500: 500 zeros. Library truncate to 2,000: 2,000 zeros. An untouched
  file is recovered whole. Library utime is acknowledged and read back, and the next stat on mount B replaces it: `the mtime was set to
  1000000000; mount B and the library see (1799491886.2, 1799491886.2)`.
- Repeats: 5 of 5 runs
- Control: passes (A is not killed)
- Cause: From the code: truncate_contents (src/server/namespace/content_planning.cc:23-26) drops an abandoned generation's valid tail, even
  below the new size. set_times.cc:50 leaves the tail valid, and RecoverSize (set_size.cc:66) then sets the mtime.
- Same mistake elsewhere: SwitchGeneration (set_size.cc:82) sets the mtime in the same way. Guess: a paused or cut-off writer, and
  `fieldlock truncate`, give the same.
- Found by an independent test of the mount's contents, by a model that wrote none of the code.

## `overwrite_keeps_mtime_after_crash`

After a mount's crash, an overwrite in place is visible for good, but the mtime and ctime never change.

- Observed: A overwrites in place and is killed. B reads the new bytes, but the write is never published: `B reads b'new contents' with
  st_mtime=1000000000, ctime changed: False`, also 4 s later. rsync, make and backups would miss the change. After SIGTERM it is correct.
- Repeats: 5 of 5 runs
- Control: passes (the write also extends the file)
- Cause: From the code: publish_foreign_writes returns if the content file is not longer than the written size
  (src/mount/writer_recovery.cc:71).
- Same mistake elsewhere: SwitchGeneration (set_size.cc:82) sets the mtime only for a longer file, so a takeover does not repair it.
- Found by an independent test of the mount's contents, by a model that wrote none of the code.

## `reader_cannot_recover_dead_writer`

A mount whose certificate may not write a file never publishes the bytes that a dead mount left in it.

- Observed: Root writes a 644 file on an admin's mount, which is killed. 4 s later `the compute node reads b''`, while an admin's mount then
  reads the bytes.
- Repeats: 5 of 5 runs
- Control: passes (the file belongs to uid 1000)
- Cause: From the code: the recovery steps need write permission (set_size.cc:142-146), and publish_foreign_writes ignores the denial
  (src/mount/writer_recovery.cc:85).
- Same mistake elsewhere: Guess: a single-user mount and any other user's file.
- Found by an independent test of the mount's contents, by a model that wrote none of the code.
