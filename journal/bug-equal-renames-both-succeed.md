# Bug: Callers in another PID namespace get double renames, torn appends and wrong groups

State: fixed, except `pid_namespace_ignores_sigkill`; see the last sections. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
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

`pid_namespace_drops_groups`: the kernel checks each call with the true groups before it sends the request. So if the caller's uid and gid
do not permit the call by the mode that the kernel has, and the inode's group does, the mount sends that gid (`Request::get_caller_options`).
A setgid bit that survives in a chmod, and a chown to another group, show membership likewise. Nothing is inferred for a squashed root, which
the kernel permits everything, or from a mode that the kernel is not known to have. The creation of a setgid executable would be a guess on
kernels that do not strip the bit, so it is refused. Tests: the script, and `pid_namespace_calls_differ`, which has non-members too.

`pid_namespace_append_is_torn`: such a caller's `O_APPEND` handle now uses the page cache. That joins the buffers of a `writev`, and each call starts with
a request for `security.capability`, so the bounds of calls are known. Cost: a second request for each append, and the page cache's limits.
Not chosen: treating every direct request of over 255 bytes as incomplete. The next call cannot be told from a continuation, so whole calls would fail.

`equal_renames_both_succeed`: `AnonymousLookups` keeps the names under which such callers found each inode. A lookup that finds the inode under a new name
is answered once a thread of the mount has held the old directory's lock, and otherwise gets `ESTALE`. Cost: one thread for such a lookup, and 50 ms
if its own caller holds that lock. Tests: the script, `pid_namespace_calls_differ` and `AnonymousLookupsTest`. Not chosen:

- One `ESTALE` for each new name. A revalidation by another thread can use it up. It remains the fallback if, without `CAP_DAC_READ_SEARCH`, the thread finds no [cached path](bug-stale-mode-after-chmod.md#without-cap_dac_read_search) to that directory.
- An entry invalidation as the barrier. It takes the lock exclusively, so every plain lookup in that directory would block it.

## Still open: `pid_namespace_ignores_sigkill`

Read in Debian's Linux 6.1.197, `request_wait_answer` in fs/fuse/dev.c: the first signal of any kind queues one `FUSE_INTERRUPT`, which names only the request.
After a fatal signal the kernel sends nothing more, and waits uninterruptibly for a request that was read. So only `/proc/TID/status` tells a fatal signal
from another, and that needs the caller's id. Ending a request at any interrupt would give `EINTR` to programs whose handlers have `SA_RESTART`, and would
leave a change's outcome unknown to a caller that lives on. The mount therefore waits for the timeout, which loses and misreports nothing.

The timeouts add up because a request does not show how long its caller has queued in the kernel. Shortening the timeout of every request that follows an
expired one would fail new calls at once. Untried: queue a thread of the mount on the inode's lock at the first timeout, and shorten only the requests that precede it.
