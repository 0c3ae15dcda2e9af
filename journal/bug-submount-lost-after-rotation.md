# Bug: A rotation of directories unmounts a submount

Fixed. A regression of the fix of `submount_lost_after_remote_rename`. Found by an independent test of the mount's fixes, by a model. Script: `submount_lost_after_rotation`.

- **Symptom.** With a tmpfs beneath each of `current` and `build`, another mount renamed `current` to `previous` and `build` to `current`. The first tmpfs was gone, in 2 of 2 runs. A swap does
  the same, and so does a new path through the old name with a single submount.
- **Cause (read).** The mount moves the dentries in the order of their names. The walk for `build` looks up `current`, which still has the other dentry. That revalidation fails, and the kernel detaches its submounts.
- **Fix.** Before a walk, each other directory with submounts that still has a name on its path gets a temporary name in the same parent. After the walk, it moves to its real name.
  The mount's table changes before the kernel's cache does, so during a walk a lookup of the old name also fails with `EINTR`, which keeps the dentry.
- **Tests.** The script, which now has a swap, a cycle and a nesting too. Four threads of `stat` beside 243 swaps and 299 renames lost no submount; about 1% of their calls gave `EINTR`.
- **Cost.** Two more walks for each reused name.
- **Remains** (by reading). A caller that is preempted between the kernel's choice of a dentry and its request, for a whole move, can still unmount.

## Other mount namespaces

Recorded as a limit of the first fix. Script: `foreign_submount_lost_after_rename`, which failed before.

The mount polls only its own `mountinfo`. An open `mountinfo` of another namespace would keep that namespace's mounts for ever. So when a lookup finds that a cached directory
has lost its name but still exists, the mount reads the `mountinfo` of every namespace in `/proc`. If one has a mount beneath it, the dentry moves, and that lookup gives `EINTR`.

Cost: one scan of `/proc` for each cached directory that another client renames. A namespace without a process in the mount's PID namespace stays invisible.
The kernel sends no request about that unmount: `d_invalidate` (fs/dcache.c) calls `detach_mounts` for every mount point beneath a dentry whose revalidation has failed, and the lookup that decides it does not say that any exists.
The only answers that keep the dentry are success, which would be a wrong binding, and `EINTR` or `ENOMEM`, which would fail every lookup of an old name.

## A denied lookup on a mount for one user

Recorded by an earlier test. Script: `single_user_denial_unmounts`, which failed on User Mode Linux 6.1 and 7.2, and not on the test machine's 7.3.

`fuse_dentry_revalidate` (fs/fuse/dir.c, read in Debian's 6.1.197 and at mainline commit b212829) drops the dentry after any error but `EINTR` and `ENOMEM`. Programs repeat a call after `EINTR`,
and a successful answer would lead into the submount. So up to Linux 7.2 the mount denies the lookup of a directory with submounts with `ENOMEM`. The errno is wrong, but nothing is lost.
A later kernel gets `EACCES` as before, and unmounts if it has that code.
