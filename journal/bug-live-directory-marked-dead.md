# Bug: live directory marked dead

After a rename or rmdir races with another mount's rename, a directory with files appears empty on the mount.

State: open. Found by an independent test, by a model. Script: `tests/reproductions/live_directory_marked_dead.py`.
A cause that was only read in the code is a suspicion.

- Observed: B runs `mv current archive` while A runs `mv -T next current`, and a process on A has `current/result` open. Both succeed. 3 s later:
  `(listdir, read, create) in archive give ([], b'data', 'ENOENT') on A, and (['result'], b'data', None) on B`. The same for `rmdir` beside an exchange.
  It took 1 to 3 trials for the rename, and 7 to 54 for `rmdir`.
- Repeats: 2 of 2 runs, both cases. Control (A's call starts after B's has returned): PASS in 200 trials.
- Cause (from memory of fs/namei.c; the symptoms match exactly): the kernel looks the name up, and after a successful reply sets `S_DEAD` on the inode
  that it found (`vfs_rename`, `vfs_rmdir`). `handle_rename` and `handle_removal` (src/mount/name_operations.cc) send only names, so the cluster acts on whatever
  has that name by then. A later lookup returns the same node id, and so the dead kernel inode: `getdents` gives `ENOENT`, which glibc turns into the end of the
  listing, and creates and lookups without a dentry give `ENOENT`. It should last while anything on A holds that inode (a working directory, or an open file beneath it).
- Who meets it: `rsync --delete`, `tar` or `cp -r` on A take the directory for empty. A fix could pass the expected inode, and answer a mismatch with `ESTALE`.
- Same mistake elsewhere (guess): the kernel also detaches mounts on, and sends `IN_DELETE_SELF` for, the wrong inode, with `unlink` too.
