# Bug: A mount enforces the old mode or owner

Found on commit 05c7f69 by an independent test of programs on mounts, by a model. The scripts are in `tests/reproductions/`.

## Symptom

After a chmod on another mount had returned, a user read a file in root's 0700 directory in 75 of 1,704 calls (`stale_mode_after_chmod`).
`access` and `open` also decided by the old owner (`old_owner_enforced_after_chown`).

## Cause

`fuse_permission` sends a getattr, and then uses the cached inode. The kernel discards that reply if it overlaps a write or another reply.
The mount relied on that check, and looked names up as root.

## Fix

Each node counts the changes of its reported mode, uid and gid. After one, the reply to a getattr or a lookup waits while a thread opens the
node by `open_by_handle_at`, and repeats a forced `statx` until the cached values equal the replied ones. Writes of that file wait
meanwhile, between two requests, so that they cannot starve the loop. Until a directory is confirmed, its lookups run as the caller. The
thread finds the mount through `/proc/self/mounts` if its path has changed.

## Tests

Both scripts, and the chmods of `MountInodeStress`.

## Cost

A thread and at least two requests, at the first use of a cached inode after each chmod or chown.

## Rejected options and what remains

Without `default_permissions` the mount could decide alone, but nothing would check the opening of FIFOs and sockets.

## Without `CAP_DAC_READ_SEARCH`

The first fix did nothing there, which is the default of containers. `old_owner_enforced_without_capability` had 260 wrong results after 919 chowns, and now has none.

The thread now follows the inode's cached path, if `open_by_handle_at` is refused. The kernel revalidates a cached name without a lock, so that works while the waiting request holds one.
The mount answers those lookups from its own tables, so the walk drops and moves no dentry, also beneath a directory that another client has renamed. The table of names now has special files too.

Cost: two requests for each component after a chmod or chown. A lookup of an uncached name of such an inode waits 100 ms, because the walk waits for that lookup.

Not chosen: a hidden second name for the inode. Its lookup needs the lock of its parent, and it would move a directory's dentry.

Remains: an inode without a cached path, or whose walk is blocked for 5 s, keeps the old behaviour. Each open is checked again, so no contents are exposed.

[A late reply to a setattr](bug-late-setattr-restores-old-mode.md) was a further cause.
