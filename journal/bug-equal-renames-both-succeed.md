# Bug: Callers in another PID namespace get double renames, torn appends and wrong groups

State: partly fixed; see the last section. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `equal_renames_both_succeed`

Two workers on two mounts both claim one file with the same rename.

- Observed: `both renames succeeded for 29 of 1041 files`; then 20 of 678, and 26 of 968. So about 3% of contended claims, beside two `fstat` loops on each mount.
- Repeats: 3 of 3. Control (the same PID namespace): 0 of 2,074, PASS.
- Cause (by reading; the control agrees): all such callers are thread 0, so another one's request sets `has_later_request`
  (`RenameSources::record_request`, src/mount/rename_sources.cc), and `record_lookup` misses the pair. The kernel takes the names for hard links.
- Found by an independent test of the mount's recorded and suspected faults, by a model that wrote none of the code.

## `pid_namespace_append_is_torn`

On a current kernel, another mount's append lands inside a writev by a caller outside the mount's PID namespace.

- Observed: two mounts under `unshare --pid --fork`; each appends 8,000-byte records by one `writev` of 1,000 buffers with O_APPEND:
  `627 of 784 records with a full count are torn`; then 505 of 607, and 874 of 1,087.
- Repeats: 3 of 3. Control (the same PID namespace): 0 of 3,301, PASS.
- Cause (by reading; the control agrees): the caller's id is 0, so neither `/proc/TID/io` nor its arguments can be read. `track_request`
  (src/mount/append_tracker.cc:58) then assumes one buffer, sets `may_continue = false`, and the write lock is released between the parts.
- Same mistake elsewhere (guess): a late part of an append over 1,020 KiB gives no short count either; a mount at its descriptor limit cannot open `/proc`.
- Found by an independent test of the mount's recorded and suspected faults, by a model that wrote none of the code.

## `pid_namespace_drops_groups`

A mount in its own PID namespace (as in a container) ignores the supplementary groups of callers outside it.

- Observed: the mount runs under `unshare --pid --fork` (as a container or a CSI driver does). Caller: uid 1000, supplementary gid 2000.
  In a directory root:2000 with mode 2770: `listdir: EACCES; read: EACCES; create: EACCES; chgrp: EPERM`. All succeed locally.
  `chmod 2770` on the caller's own directory of group 2000 **succeeds and stores 0770**, so later files silently get the wrong group.
- Repeats: 3 of 3. Control (same PID namespace): PASS.
- Cause (by reading; the control agrees): file_system.cc `get_caller_options` clamps the error of `fuse_req_getgroups` to 0 groups, and the
  cluster decides with that list, although the kernel has already permitted the call (`default_permissions`).
- Same mistake elsewhere (guess): that clamp also cuts off the groups beyond 1,024, where limits.md says EINVAL.
- Found by an independent test of programs on mounts, by a model that wrote none of the code.

## `pid_namespace_ignores_sigkill`

For callers outside a mount's PID namespace, SIGKILL ends no request, and timeouts add up.

- Observed, with the servers paused and a timeout of 4 s: `the process exited 3.6 s after SIGKILL` (the whole timeout, so 30 s by default), and for six
  writers of one file `the writes took [4.1, 8.2, 12.3, 16.4, 20.5, 24.6] s`: one more timeout for each queued caller.
- Repeats: 3 of 3. Control (the same PID namespace): PASS.
- Cause (by reading; the control agrees): both mechanisms use the request's thread id, which is 0. `has_fatal_signal` (src/mount/caller_state.cc:187)
  reads `/proc/0/status`, and `BlockedThreads::take_start_time` (blocked_threads.cc) finds no record for thread 0.
- Found by an independent test of the mount's recorded and suspected faults, by a model that wrote none of the code.

## `foreign_proc_gives_wrong_groups`

The mount and a caller share a new PID namespace, but /proc is that of the parent namespace.

- Observed: the mount and a member of group 2000 run under `unshare --pid --fork`. `ls` of a directory root:2000 with mode 0770 gives `Permission denied`.
- Repeats: 3 of 3. Control (`--mount-proc`): PASS.
- Cause (by reading; the control agrees): a request's pid is that in the mount's namespace (`fuse_get_req`), and `fuse_req_getgroups`
  (src/mount/file_system.cc `get_caller_options`) looks it up in whatever /proc is mounted.
- Same mistake elsewhere: all of src/mount/caller_state.cc.
- Found by an independent test of the mount against the kernel's source, by a model that wrote none of the code.

## `many_groups_give_eacces`

A mount ignores a caller's supplementary groups after the first 1,024.

- Observed, with 1,100 groups: `listdir`, `read` and `create` give `EACCES` where the last group permits them. `chmod 2770` of the caller's own
  directory of that group **succeeds and stores 0770**. A file that denies its group stays denied, by the kernel's check.
- Repeats: 4 of 4. Control (1,000 groups): PASS.
- Cause (by reading; the control agrees): the `std::clamp` in `get_caller_options` (src/mount/file_system.cc:90).
- Same mistake elsewhere: pid_namespace_drops_groups and pid_namespace_drops_groups, which guessed this case.
- Found by an independent test of the mount's recorded and suspected faults, by a model that wrote none of the code.

## Fixed so far

`foreign_proc_gives_wrong_groups`: if `/proc` belongs to an outer PID namespace, the mount mounts a private one by `fsmount`, or else
refuses to start. Refusing in every case would have ended mounts that work under `unshare --pid`. The script is the test.

`many_groups_give_eacces`: for a caller with over 1,024 groups, the mount sends those that an inode which it has seen belongs to, or that a
chown has named. If there are still too many, the call fails with `EINVAL`. The script is the test.
