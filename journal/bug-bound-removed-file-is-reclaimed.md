# Bug: The contents of a removed file are deleted while a bind mount uses it

Fixed. Found by an independent test, by a model. The script is `tests/reproductions/bound_removed_file_is_reclaimed.py`.

## Symptom

With one mount, no fault and a retention of 1 s, a read of a replaced file through a bind mount or an `O_PATH` descriptor gave `EIO`.

## Cause

The mount reported only its open files. These references send no open request, and show only in that the kernel does not forget the inode.

## Fix

A second thread reports all regular files that the kernel holds. A cached dentry holds one too, so the reply names the removed ones, and the
mount makes the kernel drop their dentries. What the kernel still holds after that is in use.

| Option, judged without building it | Verdict |
|---|---|
| Report only the inodes that this mount has seen removed | Misses a bind mount whose file another host replaces, which is the usual case |
| Find the references in `/proc` | Needs privileges, and misses other PID namespaces |
| `FUSE_NOTIFY_PRUNE`, which needs no names | Only recent kernels have it. It is [now used there](bug-dentry-removal-hits-new-name.md) |
| A lookup of the old path by a thread of the mount | Needs a thread and a path for each file. It is now used on older kernels |

## Tests

The script, and `cached_name_keeps_removed_contents` for a removal on another mount and for each way in which a dentry arises.

## Cost

- A thread and a connection. Each cached regular file costs a copy of its name in two containers, and one inode number in each report, five times per retention.
  A mount with a million cached files sends 245 calls every 9 s, by calculation. This was not measured at scale.
- Deletion can start a fifth of a retention later.
- By reading: an `inotify` watch holds an inode too. If a lookup has already dropped the dentry, the contents stay until the watch ends.
