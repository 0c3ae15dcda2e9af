# Two paths for contents in one mount

## Problem

The mount kept contents as mutable files in a data directory, and that code was in every handler: 92 of the 130 known bugs were there. The content store
replaces it. But a deletion before the new path has passed the same tests would leave no working mount, and nothing to compare with.

## Options

| Option | Result |
|---|---|
| The store beneath today's `OpenFile` | Not built. The page images, the size bounds and the inspection of callers would stay, and those hold most of the bugs |
| A second set of handlers | An earlier prototype did that for the file locks, and so had two copies of about 300 lines |
| One interface, `ContentPath`, with two implementations | Chosen. `operations/` has the handlers of names, attributes and locks, and includes neither path |

Seven of the interface's methods exist only for the data directory's removal records and its rules for SQLite. They have empty defaults, and go with it. State that a
path keeps for an inode or a lock owner is opaque to the shared tables. The size corrections of `InodeRefresher` stayed in `inode_cache/`: moving them would have changed
the order of their waits, which only racy tests cover.

The directories became targets, so the build refuses an include that points upward.

## Opening the mount's own inodes

The page cache needs a descriptor of the kernel's inode, without any lock that a waiting caller may hold.

| Way | Needs | Used |
|---|---|---|
| `open_by_handle_at` | `CAP_DAC_READ_SEARCH`, and a path to the root | If permitted. It adds no dentry |
| A directory of node ids, under a name of 256 bytes | A path to the root. Its first lookup takes the root's lock, so the first open of any file starts that lookup | Otherwise |
| A caller's descriptor in `/proc` | The right to trace it | After `umount -l` |
| The cached path of the file | The lock of each directory whose dentry is gone | No: it has deadlocked with `link` |

The mount closes its descriptor only after the kernel's asynchronous `RELEASE`, so `close` and then `umount` would fail with `EBUSY`. It therefore opens through a detached clone
of its mount, if it has `CAP_SYS_ADMIN`.

## Fences of file locks

A mutation carries the fences of all locks of the calling process. Finding that process costs one `tgkill` for each process with a lock, or a read of `/proc` if there are more than 32, and nothing on a
mount without locks. A write also confirms those locks before it is buffered, because a refused publication discards the buffered bytes of all the file's writers. A child that opens files itself is not fenced by its
parent's lock: each mutation would have to read the chain of parents.

## libfuse

`fuse_session_custom_io` after `fuse_session_mount` is unsupported, and libfuse's next release refuses it. The mount used it for two things.

- **Seeing each request.** The loop now reads `/dev/fuse` itself and passes the buffer to `fuse_session_process_buf`. That also lets it treat `ECONNABORTED` as the normal end: libfuse printed it, and the mount exited with 1,
  if an unmount overtook a read. libfuse 3.14 lacks `FUSE_TMPFILE`, which has the format of `FUSE_CREATE`, so the mount rewrites the opcode.
- **Adding flags to the reply to `FUSE_INIT`.** Custom I/O without `fuse_session_mount` would need the mount's own call of `fusermount3`, and is disabled in that release too. Linking libfuse 3.17 needs a build outside Debian 12's packages.
  So during that one request, the session's descriptor refers to a pipe, from which the mount takes the reply.
