# Bug: A mount for one user does not check the opening of a FIFO

Open. Recorded with [the mount's permissions](mount-kernel-state.md#permissions). Script: `single_user_opens_denied_fifo`. The same holds for sockets, `inotify` and `..`.

- **Cause.** Without `default_permissions`, `fuse_permission` (fs/fuse/dir.c, read in Debian's 6.1.197) sends a request only for `access`, `chdir` and the execution of a file. The kernel opens a FIFO by itself.
- **Extent.** A FIFO connects only the processes of one mount, and they all act as that mount's one user. No data of the cluster is exposed.
- **No general fix.** With that option the kernel checks the caller's own uid and groups, which the certificate replaces. Untried: set it where they are equal.
