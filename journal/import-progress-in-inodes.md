# An import's progress is in its inodes

## Problem

`import --resume` inferred what an earlier run had done: from marker files beside the copy, from modes, from the order of ctimes, and from a tag in a spare mtime field.
Users can change all of these. Twenty-two reproductions came from that inference, and each fix added another heuristic. Two bugs were still open. A late `set_times`, `chown` or
`chmod` of a suspended import reset what a user had changed after the resume. A user who could rename the copy could make root's resume put private contents into that user's file.

## Decision

A create takes a source tag. The servers store it with the caller's uid and a pending flag, and no other call sets those. `FinishImport` sets the owner, the mode, the ACLs, the
times, the size and the xattrs in one record, only if the flag is still set. The marker files and the checks of ctimes and modes are deleted. A file takes two calls instead of three to five, and one more for each xattr.

| Question | Options | Choice |
|---|---|---|
| Where is the record? | A last field of `InodeRow`; an xattr; the ownership group's extension | The extension. The field would also need a new form of `CreateDirectoryStep`, which is stored, and a way to read it. An owner can set xattrs |
| Who may forge it? | Anybody can create a file with any tag | So the servers add the uid, and a resume trusts only its own |
| What identifies a source? | A hash of its path, as before; its inode number, size and mtime | The second. It is equal for all links, and holds after a move of the source and in a resume of a subtree, which had needed two half-hashes and a special case. The device number is left out, because a remount changes it |
| Does the record stay? | Never; always; where needed | Where a resume needs it: for a file with contents, which may be added later, with several names, or with omissions |

## With a content store

Writing into the named pending inode would let a suspended import write again after a resume and a user's changes. So the file is published without a name, with its tag, and is
linked exclusively once it is whole. It is then finished like any other inode. A late link fails with `EEXIST`.

## What was given up

Root could resume a user's import and set the owners that the user could not. That is gone: the user may have written those files, or kept them open, and root would give
them another owner and their set-id bits. The first version finished such an entry and forgot the omission. Three reproductions require that a resume then does not exit with 0, so the record has a
flag for it, and each resume reports it.

A source whose inode numbers change between runs, as on some FUSE file systems, cannot be resumed. Its entries are reported and kept.

## Files of release 0.1.0

That release imported sizes and no contents. Their rows equal those of a sparse file, so no fix can exist. The changelog has the step to import them anew, and `old_import_reads_zeros` shows the zeros.

## Details of the command

Each inode is created **pending**: with mode 600 or 700, and a record of the caller's uid and of its source. One mutation then gives it all its attributes and ends that state,
so a late call of an interrupted import resets nothing. A directory is finished when it has all its names. After a timeout, or on full disks, its ancestors stay pending too.

A resume finishes the pending inodes, and adds names only to pending directories. It reports and keeps these:

- A pending inode of another uid, or one that has been written, given away or opened to others. Remove it, and resume again while its directory is pending.
- A copy of another source. The record holds a hash of the source's inode number, and of a non-directory's size and mtime, so the source's file system must keep its inode numbers.
- A finished file that has since been written or resized on either side, a name that a finished directory lacks, and an incomplete entry that the source no longer has.

Other rules:

- It reports each unreadable entry as a failure, continues, and exits with 1. So it does for an owner or an xattr that it cannot set, and a time outside the years 1678 to 2262.
  Such a copy is finished without them, and without set-id bits if it keeps the caller as its owner. Every resume reports it again.
- It also reports a POSIX ACL of over 64 entries, and keeps only the group and other bits that every user of that class had. Any other ACL that names
  users or groups leaves access to the owner only. No default ACL of the destination applies.
- Change times are those of the import.
- It follows no symlink below `SOURCE_DIRECTORY`, and crosses mount points. It keeps each directory open while it copies it, and needs `/proc`.
- It keeps up to 256 calls in flight, two for each inode, reads the tree on one thread and copies on 32.
  Progress and `--json` are those of `rm`.
