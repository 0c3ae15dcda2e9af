# Replacing the mount's path for contents

## Problem

The mount kept contents as mutable files in a data directory, and that code was in every handler: 92 of the 130 known bugs were there. The content store
replaces it. But a deletion before the new path has passed the same tests would leave no working mount, and nothing to compare with.

## Options

| Option | Result |
|---|---|
| The store beneath today's `OpenFile` | Not built. The page images, the size bounds and the inspection of callers would stay, and those hold most of the bugs |
| A second set of handlers | An earlier prototype did that for the file locks, and so had two copies of about 300 lines |
| One interface, `ContentPath`, with two implementations | Chosen. `operations/` has the handlers of names, attributes and locks, and includes neither path |

Once the store's path passed the tests, the data directory's path was deleted, and the interface with it. The size corrections, the inspection of callers other than `ExtensionGuard`,
the recognition of SQLite and LMDB, and the servers' write lock went too. `src/mount` had 19,862 lines with both paths, and 15,042 before the store existed. It now has 14,900, with aliases, the replacement of a mount and metrics.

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
mount without locks. A write also confirms those locks before it is buffered, because a refused publication discards the buffered bytes of all the file's writers. [Inherited locks](lock-fences.md#whose-fence-it-is) came later.

The first version fenced only the holder. Then `lost_lock_mixes_sqlite_commits` read rows of two commits in one transaction: another process on the mount had filled the page
cache, which the former holder reads without a request. The data directory's path prevents that by recognizing SQLite's lock bytes.

| Rule while an owner on the mount has lost a lock of the file | Result |
|---|---|
| None | The mixed read, without an error |
| Nobody fills or writes its pages | An idle process with a lost `flock` gave a valid holder `SIGBUS` (`lost_lock_drops_other_mapped_stores`) |
| The same for range locks only | Chosen. Neither happens. An idle SQLite connection in WAL mode blocks new ones on its mount until it closes, with `EIO` |

## What the old tests found

Before any change of theirs, 168 of 203 mount tests passed on a directory store. Nearly all others inspect the data directory, count its commits, expect a dead mount's unpublished writes, or
expect an `ESTALE` where the write now succeeds. The tests and the reproductions found these bugs:

- The library dropped a publication's lock fences. No test of a `write` showed it, because the mount confirms the lock first. A store into a mapping did.
- A write did not clear setuid if root had opened the descriptor, because a publication has the opener's credentials. Trusting the last reported mode also missed a chmod elsewhere in 40 of 40 cases, so
  each write by another user than root reads the mode from the library's cache.
- A stat beside a truncation had the old size with the new mtime.

A create that loses a race for its name gives `ESTALE`, because the kernel would apply the reply's size to an inode that it may know. The kernel repeats the call once. With four processes on two mounts that create and
remove one name, 2 of 283 calls lost both races, and failed. The repeated lookup could return the inode that won the first race, even if its name is gone again. That was rejected:
the mount cannot tell whether the kernel repeats the call or has already used its repeat, so the program's next `open` could silently get a removed file.

## A cluster that was started without a store

`mount --data-directory DIR` must keep working on a local cluster, so its directory becomes the store. Only the servers' configuration can name a store.

| Option | Result |
|---|---|
| A call that tells the servers a path | Rejected: a client would choose where servers erase files |
| A default store behind a symlink | Rejected: the servers would have opened and initialized it before the mount names the directory |
| The command stops and starts the servers | Rejected: they would get the mount's user, environment and control group |
| It appends `[store]` to each `server.toml` and sends `SIGHUP`, and each server executes itself again | Chosen. With three servers on a loaded machine, the first mount took 5.0 s, and 1.5 s while they restarted at once |

With one server down, the first two versions left the shards waiting for it: one executed at once, as after a storage error, and the other stopped all servers cleanly at the same time, which leaves
[no witness](clean-restart.md). So they stop cleanly, one after the other.

## What the deletion exposed

The old path had hidden three bugs of the store's path from the tests, whose fixtures had used a data directory.

- A mount continued on servers that had been emptied, and gave new files the inode numbers of cached ones. Only the data directory's binding had checked the epoch. The mount now requires it.
- A removed file that only a bind mount or an `O_PATH` descriptor kept was erased, because only open files were reported. The mount now reports every file node of the kernel, five times in a retention period,
  and the servers reply with those that have no name. The cost with millions of nodes has not been measured.
- [A full store discarded buffered writes](bug-full-store-discards-buffer.md).

## libfuse

`fuse_session_custom_io` after `fuse_session_mount` is unsupported, and libfuse's next release refuses it. The mount used it for two things.

- **Seeing each request.** The loop now reads `/dev/fuse` itself and passes the buffer to `fuse_session_process_buf`. That also lets it treat `ECONNABORTED` as the normal end: libfuse printed it, and the mount exited with 1,
  if an unmount overtook a read. libfuse 3.14 lacks `FUSE_TMPFILE`, which has the format of `FUSE_CREATE`, so the mount rewrites the opcode.
- **Adding flags to the reply to `FUSE_INIT`.** Custom I/O without `fuse_session_mount` would need the mount's own call of `fusermount3`, and is disabled in that release too. Linking libfuse 3.17 needs a build outside Debian 12's packages.
  So during that one request, the session's descriptor refers to a pipe, from which the mount takes the reply.
