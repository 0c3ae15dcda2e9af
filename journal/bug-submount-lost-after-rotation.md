# Bug: A rotation of directories unmounts a submount

State: open; a regression of the fix of `submount_lost_after_remote_rename`. Found by an independent test of the mount's fixes, by a model. Script: `submount_lost_after_rotation`.

- **Symptom.** With a tmpfs beneath each of `current` and `build`, another mount renamed `current` to `previous` and `build` to `current`. The first tmpfs was gone, in 2 of 2 runs. A swap does
  the same, and so does a new path through the old name with a single submount.
- **Cause (read).** The mount moves the dentries in the order of their names. The walk for `build` looks up `current`, which still has the other dentry. That revalidation fails, and the kernel detaches its submounts.
- **Untried.** Move a dentry away before its old name is looked up. A swap needs a temporary name.
