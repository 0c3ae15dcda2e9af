# POSIX ACLs

## Problem

A lab could not share a directory with an outside reader. Worse, `cp -a` of a file with an ACL into the mount fell back to a chmod, which turned the ACL's mask into access for the
whole group. A trial by a model found both.

## Where the ACLs are stored

| Option | Result |
|---|---|
| Xattrs, as on ext4 | Rejected. A permission check would need two groups, with two locks, and could combine a new mode with an old ACL |
| Interned ids | Rejected. A check would need a remote lookup |
| A last field of `InodeRow` | The first plan. But the ownership is also nested in `CreateDirectoryStep`, which prepared transactions store, and in the record of a removed file. Each would need a second form |
| A flag in the encoded mode, followed by the ACLs | Chosen. The mode has 12 bits and its varint holds 14, so every row without an ACL keeps its bytes. In memory it is one null pointer, and the group grows from 24 to 40 bytes |

The stored access ACL omits the three entries that the mode holds. So a chmod, and the clearing of setuid by a write, needed no change, and the mode and the mask cannot disagree.

## Shortcuts that an ACL breaks

- During a chmod, servers keep `old mode & new mode` as a lower bound, so that creates continue. With an ACL that is no bound: Linux skips the ACL under an empty mask, and a named user whom it
  denies then gets the others' bits. No bound is kept if either value has an ACL.
- A staged transaction reduced its permission to one class's bits, which are empty for a user whom only the ACL admits. With an ACL it requires the same ctime, and without one that there still is none.
- A create checked search and write permission separately. That equals one check for a mode, but two groups of an ACL can each grant one, and Linux denies that.
- A compute node's access to xattrs, and the mount's lookups that skip `/proc`, enumerated the three classes. They now include the ACL's ids.

## The kernel's further request

An earlier prototype made `ls -l` twice as slow. The cause is the count of requests, which `strace` of the mount shows:

| Command | Without ACLs | By the owner | By another user |
|---|---|---|---|
| `stat` of a path with four directories | 9 | 9 | 13 |
| `ls -l` of 1,000 files, two components deep | 5,017 | 10,020 | 14,026 |

There are two causes. `fuse_perm_getattr` calls `forget_all_cached_acls` before each refresh, and with no attribute timeout every check refreshes. And `ls` asks for each entry's ACL by path,
which it stopped doing after the first `EOPNOTSUPP`. Neither was removed. These ways were considered, and none was built:

| Way | Why not |
|---|---|
| Omit `FUSE_POSIX_ACL` | The kernel would judge by the mode, whose group bits are the mask. It would admit the group and deny named users |
| Report empty group bits to permission checks, so that the kernel skips the ACL | All callers share the kernel's inode. A concurrent check or `fstat` would get the false mode |
| Answer `EOPNOTSUPP` for a file without an ACL | `fuse_get_acl` fails the check with it, and `ls` would miss every later ACL |
| An attribute timeout | It ends both requests, but needs further assumptions on timing for P2 |

What remains is to make the request cheap: it is answered from the library's cache, on the thread that read it, without `/proc`.

## A race in the kernel's check

The kernel reads the mode and then the ACL. If `setfacl -b` and a chmod come between them, it takes the old mask for the group's permissions, which neither state granted. A local file system has
the same window, but here it spans two requests. Opens were always checked again by the mount. Lookups relied on the kernel, so they are now checked as the caller in a directory that has had an ACL. This was found by reading.

From Linux 6.2 on, `getxattr` of an ACL goes through the same cache, and `fgetxattr` clears nothing first. So it can repeat an ACL until the next `fstat` or permission check. An invalidation with each reply would prevent that, but
it also makes the kernel discard concurrent replies to getattr, on which reads depend for the size. The README lists it.

## The costs in detail

An inode without an ACL stores and sends no further byte. An entry takes 3 to 7 bytes in each inode that has it.

During a chmod of a directory without ACLs, its creates continue under the permissions that both modes grant. With an ACL they wait for one round trip.

On a mount for several users, the kernel asks for the ACL in each permission check of a caller who is not the owner, unless the mode's group bits are 0. That is one more
request for each such directory of a path, which the mount's cache answers. `ls -l` also asks for each entry's ACL, by a second walk of its path.
