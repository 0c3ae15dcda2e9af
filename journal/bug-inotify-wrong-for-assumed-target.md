# Bug: inotify wrong for assumed target

A rename onto a name that the kernel has not looked up sends false inotify events, or omits true ones.

State: open. Found by an independent test, by a model. Script: `tests/reproductions/inotify_wrong_for_assumed_target.py`.
A cause that was only read in the code is a suspicion.

- Observed: `rename_between_hard_links returned ['MOVED_FROM', 'MOVED_TO'] (local file system: [])`, and
  `replace_watched_file returned [] (local file system: ['ATTRIB', 'DELETE_SELF', 'IGNORED'])`. The rename is made through the watching mount.
- Repeats: 4 of 4 runs. Control (`stat` of the target's names first): PASS.
- Cause (read; the control agrees): `try_answer_locked_lookup` (src/mount/lookup_operations.cc) answers the lookup of a rename's target as absent if the kernel has no dentry
  for it. So the kernel sees neither the replaced inode nor that both names are one inode.
