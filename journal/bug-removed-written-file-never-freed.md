# Bug: A file that is written after its removal on another mount keeps its space

Open. Found by an independent test of the mount's fixes, by a model. The script is `tests/reproductions/removed_written_file_never_freed.py`.

## Symptom

One mount removed 20 files, and another then appended to them and closed them. After 15 retentions all 20 content files remained, and the
writing mount held 40 descriptors of them. Commit 05c7f69 frees them.

## Cause

[An earlier fix](bug-reopened-removed-file-loses-writes.md) keeps a changed orphan until the kernel forgets its inode, and the reclaimer
counts it as open. After a removal on another mount, the kernel keeps the dentry until a lookup of that name, or until memory is short.

## Possible fix

Not tried: expire the dentry at the last close. The mount records no names of regular files, and must keep the bind mounts that the
earlier fix serves. Reverting that fix would lose fsynced writes again.
