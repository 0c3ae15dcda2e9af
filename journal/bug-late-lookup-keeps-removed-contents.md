# Bug: A late lookup makes a cached name keep a removed file's contents

State: fixed. Found by an independent test of the fixes of removed files and the data directory, by a model. The script is `tests/reproductions/late_lookup_keeps_removed_contents.py`.

- **Symptom.** A stat of a log waited behind a write, while another mount rotated the log and this one read the new file. After the removal, the new file's contents stayed.
- **Cause.** A regression of [the table of cached names](bug-bound-removed-file-is-reclaimed.md). The late reply gave the name back to the old inode, so the mount knew no dentry of the new one to drop.
- **Fix.** Each name has the start time of the request that set it, and an earlier request does not change it.
- **Not chosen.** Keeping all names of an inode until the kernel forgets it: the notification for an outdated name would drop the dentry of the file that has it now.
- **Tests.** The script, by hand, and `FileNameTable.AnEarlierRequestDoesNotReplaceAName`. **Cost.** 8 bytes for each cached name.
  The script passed with this fix alone. Recent kernels [no longer need the names](bug-dentry-removal-hits-new-name.md).
