# Bug: A mount for one user does not check the opening of a FIFO

Open. Recorded with [the mount's permissions](mount-kernel-state.md#permissions). Script: `single_user_opens_denied_fifo`. The same holds for sockets, `inotify` and `..`.

- **Cause.** Without `default_permissions`, `fuse_permission` (fs/fuse/dir.c, read in Debian's 6.1.197 and 7.3) sends a request only for `access`, `chdir` and the execution of a file.
  `fuse_init_inode` (fs/fuse/inode.c) passes a FIFO to `init_special_inode` (fs/inode.c, read in 6.1.197), which gives it the file operations of a pipe. So no request shows the open, and the mount cannot refuse it.
- **Extent.** A FIFO connects only the processes of one mount, and they all act as that mount's one user. No data of the cluster is exposed.
- **Tried, and worse.** A build that always sets `default_permissions` passes the script on Linux 7.3. But the kernel then checks the caller's own ids, which the certificate replaces.
  With a certificate for uid 1000, a caller with uid 2000 got `EACCES` for uid 1000's file of mode 600, which it can open today. Root still opened the denied FIFO.
- **Judged, and not built.** Setting the option only if the mounting user's ids equal the certificate's: each process has its own groups, and without root the mount cannot tell a permission check from a `stat`, so each path would
  gather all its directories. Refusing the lookup while the caller is in `open`: a descriptor from `O_PATH` is reopened without a lookup, and a mount that is not root's often cannot trace its callers.
- **Confirmed** at mainline commit b212829: without that option, `fuse_permission` returns 0 without a request unless the mask has `MAY_ACCESS` or `MAY_CHDIR`, or asks to execute a regular file.
