# Bug: A file that is written after its removal on another mount keeps its space

Fixed. Found by an independent test of the mount's fixes, by a model. The script is `tests/reproductions/removed_written_file_never_freed.py`.

## Symptom

One mount removed 20 files, and another then appended to them and closed them. After 15 retentions all 20 content files remained, and the
writing mount held 40 descriptors of them. Commit 05c7f69 frees them.

## Cause

[An earlier fix](bug-reopened-removed-file-loses-writes.md) keeps a changed orphan until the kernel forgets its inode, and the reclaimer
counts it as open. After a removal on another mount, the kernel keeps the dentry until a lookup of that name, or until memory is short.

## Fix

`FileNameTable` records the names of regular files in the kernel's cache. The mount sends `FUSE_NOTIFY_DELETE` for those of a changed orphan,
or of a file that the servers call removed. The kernel then forgets the inode as soon as nothing uses it.
[The fix for bind mounts](bug-bound-removed-file-is-reclaimed.md) shares this, and has the options and the cost.

## Tests

The script, `cached_name_keeps_removed_contents` and `FileNameTable.*`. The script failed once in ten runs, right after its wait had
seen no descriptor. It also counted that of a bucket, which the reclaimer now opens to sync it, so it counts only content files.
