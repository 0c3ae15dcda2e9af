# Bug: A rename elsewhere gives a lasting `ESTALE` or `ENOENT`, or unmounts

State: fixed, except for mounts in other mount namespaces; see the last section. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `moved_working_directory_estale`

A job's relative paths all fail with ESTALE, without recovery, after another node moves its working directory.

- Observed: mount A has a `compute-node` certificate (the default squashes root). A job of uid 1000 works in /running/job. Mount B renames it to
  /done/job-1, and /done has mode 0711. From then on `open("output")` and `listdir(".")` fail, and `getcwd` keeps the old path:
  `calls by relative paths after the rename, once a second: ['ESTALE', 'ESTALE', 'ESTALE', 'ESTALE', 'ESTALE', 'ESTALE']`.
  The same with /done at 0700 and an unchanged name. No `..` is involved. On a local file system all calls succeed.
- Repeats: 3 of 3. Control (/done has mode 0755): PASS.
- Cause (by reading; the control agrees): each permission check of the directory calls `ensure_current_parent` (lookup_operations.cc), which must
  find the new name by listing the new parent as the caller (dentry_updater.cc `find_name`). That gives EACCES, which `move_dentry` maps to
  `reached`; `confirm_parent` then fails three times, and `get_directory_attributes` throws ESTALE. Only a lookup of the new path on that mount
  can end it, and with mode 0700 the job cannot make one.
- Same mistake elsewhere (guess): any directory descriptor (`openat`), and any unreadable ancestor of the new parent that the kernel has not cached.
- Found by an independent test of programs on mounts, by a model that wrote none of the code.

## `moved_mount_point_estale`

After the mount point's path changes, a directory that another mount moves gives ESTALE without recovery.

- Trigger: the path given to `fieldlock mount` no longer leads to the mount: a local parent was renamed, or the mount was bound elsewhere and the
  original unmounted (both seen). The mount keeps working, until another client moves a cached directory to another parent.
- Observed, by the directory's new absolute path: `listings of the moved directory, once a second: ['ESTALE', 'ESTALE', 'ESTALE', 'ESTALE', 'ESTALE']`.
- Repeats: 3 of 3. Control (the path is unchanged): PASS.
- Cause (by reading; the control agrees): `walk_in_kernel` starts with `chdir(mount_point)` (kernel_walk.cc, `isolate_thread`). That fails, so
  `update_dentry` never confirms the parent, although the caller's own lookup has already moved the dentry. `get_directory_attributes`
  (lookup_operations.cc) then fails each permission check with ESTALE. moved_working_directory_estale ends in the same line.
- Found by an independent test of programs on mounts, by a model that wrote none of the code.

## `getcwd_enoent_after_rename_back`

Fixed. Found by an independent test of programs on mounts, by a model that wrote none of the code.

- Symptom: another mount renamed a working directory away and back, and a `stat` of the old name ran in between. `getcwd` then gave `ENOENT` for good.
- Cause: the failed revalidation dropped the dentry. The watcher only tested whether the name was still bound, which it was again.
- Fix: `DirectoryTable` records each lookup that drops a directory's dentry, and the watcher walks to such a directory. It costs one map search for each lookup.
- Tests: the script, and `DirectoryTable.RecordsADroppedDentryUntilItsNextLookup`.

## `submount_lost_after_remote_rename`

A rename on another mount silently unmounts a file system beneath the renamed directory.

- Observed: a tmpfs is on `run/scratch` of A. B renames `run`, and A tests whether the old name exists. Under the new name, and also after a rename
  back: `('ENOENT', False) (local file system: (b'result', True))`, as (read result, still mounted). Nothing is logged.
- Repeats: 4 of 4, both cases. Control (A renames): PASS.
- Cause (from memory of fs/fuse; not traced): `reply_to_lookup` (src/mount/lookup_operations.cc) answers the revalidation with ENOENT before the
  dentry has moved, and `d_invalidate` detaches all mounts beneath it. NFS behaves alike (not checked).
- Same mistake elsewhere (guess): a container's bind mounts below that directory; later writes there go to the covered directory.
- Found by an independent test of the mount's recorded and suspected faults, by a model that wrote none of the code.

## Fixed so far

`moved_mount_point_estale`: `MountLocator` finds the mount's root by its device number, in `/proc/self/mounts`. A descriptor of the root
would keep the mount busy. The script is the test.

`moved_working_directory_estale`: only the parent matters for `..`. If a name on the new path cannot be listed, the mount walks to a name of 256 bytes
instead, and answers its own lookups on that path by inode number. `getcwd` then has that name, which no entry can have, until the real one is looked up.
The watcher of working directories uses real names only, because it lacks the process's groups. Not chosen: answering the permission check with the old dentry,
after which `..` would lead to the wrong directory. Tests: the script, and `moved_beneath_closed_directory`.

`submount_lost_after_remote_rename`: in Debian's Linux 6.1.197, `d_invalidate` (fs/dcache.c) detaches all mounts beneath a dentry whose revalidation
fails, wherever it has moved by then. `fuse_dentry_revalidate` (fs/fuse/dir.c, read at mainline commit 006ff74) passes on only `EINTR` and `ENOMEM` without that.
So the first plan, to move the dentry during the lookup and answer `ESTALE`, cannot work. The mount instead follows its `mountinfo` (`SubmountTable`), and at the
permission check of a directory it moves each renamed subdirectory that contains a mount point. A lookup that still finds one renamed moves it, and
answers `EINTR`. Cost: one `poll` for each lookup and each step of a path, and a cached call for each such subdirectory. Tests: the script,
`moved_beneath_closed_directory` and `SubmountTable.*`.

[Later fixes](bug-submount-lost-after-rotation.md) cover reused names and other mount namespaces.

## `getcwd_returns_placeholder`

A compute node can act as any owner but root, and `getcwd` needs no permission. So before it uses the placeholder, the mount searches the parent as its owner. The script
failed before. It costs a `stat` and possibly a listing for each closed ancestor. The placeholder remains beneath root's closed directories, and on a mount for one user:
the servers would have to reveal a name to a certificate that may not list it. And `getcwd` [sends no request](mount-kernel-state.md#-and-getcwd), so the mount cannot fail it instead.
