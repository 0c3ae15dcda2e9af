# Bug: `fchmod` is judged by the old owner or group

State: partly fixed; see the last section. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `fchmod_drops_setgid_after_chgrp`

After a chgrp on another mount, fchmod(2770) succeeds but stores 0770.

- Observed: A has a directory open. B changes its group from 3000 to 2000. The owner, a member of 2000, calls `fchmod(02770)` on A:
  `returned 770 (local file system: 2770)`. Files made there later get the wrong group.
- Repeats: 3 of 3. Control (`fstat` first): PASS.
- Cause (guess; the control agrees): the kernel's `setattr_prepare` removes S_ISGID by its cached gid before it sends the request.
- Found by an independent test of programs on mounts, by a model that wrote none of the code.

## `new_owner_gets_eperm`

After a chown on another mount has returned, the new owner gets EPERM.

- Observed: `call_fchmod returned ['EPERM', 'EPERM', 'EPERM'] (local file system: [None])`, one second apart; the same for `futimens`. Repeating the call
  does not help. `fchown(-1, gid)` succeeded here (1 run), although the manual lists it too.
- Repeats: 4 of 4. Control (an `fstat` first): PASS.
- Cause (from memory of fs/fuse; the control agrees): with `default_permissions` (src/mount/mount.cc), `setattr_prepare` checks the cached owner
  and sends no request. The mount does not invalidate or refresh it after a remote chown.
- Found by an independent test of the mount's recorded and suspected faults, by a model that wrote none of the code.

## Fixed so far

`fchmod_drops_setgid_after_chgrp`: the mount takes setgid from the arguments of `fchmod`, and the cluster checks the group. If they cannot
be read and the group has changed, it refreshes the kernel's inode and answers `ESTALE`. The script is the test.
`new_owner_gets_eperm` remains. Read in Debian's Linux 6.1.197: with `default_permissions`, `fuse_do_setattr` (fs/fuse/dir.c) calls `setattr_prepare`
(fs/attr.c), which returns `EPERM` by the cached owner. Neither it nor `may_setattr` asks the file system first, except for a change of both times to the present.
So the mount gets no request that it could answer better. An invalidation (`fuse_reverse_inval_inode`, fs/fuse/inode.c) only marks the attributes as stale, which
that check ignores. Debian's 6.12, 7.2 and 7.3 call `setattr_prepare` in the same way. In 7.3, only `fuse_change_attributes_common` (fs/fuse/inode.c) sets the cached owner, always from a reply,
and no notification (fs/fuse/notify.c) carries attributes. The call fails and changes nothing, and succeeds after an `fstat`. The two ways out:

- Without `default_permissions`, the kernel skips that check. It then also checks no `inotify` watch, FIFO or socket, which is worse.
- A recall callback, judged without building it. Every mount that has the inode open would hold a grant on its ownership. But it cannot refresh the kernel's inode before it acknowledges the
  recall, because the chown commits only after that. It would have to hold the kernel's lock of the inode from before the acknowledgement until it has read the new owner. A local chmod or
  write that holds that lock and waits for the same chown then blocks the acknowledgement for a lease, and a paused mount still gives `EPERM`. Polling would only shorten the interval.
