# Bug: a user holds file locks on root's future private files

State: fixed. Script: `file_lock_on_future_inode`. Found by an independent test of access control and limits, by a model that wrote none of the code.

- **Symptom.** A single user locked 99 inode numbers that did not exist yet, with `is_open`. Root's `flock` of its next private file then gave `EAGAIN`.
- **Cause.** `read_permission` took every absent inode for a removed file that is still open.
- **Fix.** It gives `ESTALE` for a number that the shard has not allocated, or that a running operation holds. The second case matters because a create keeps its number while it waits for a recall.
- **Removed files.** They have no stored owner, so a user who guessed the number could still lock one that another user had open. Refusing all such locks would break
  `open`, `unlink`, `flock` on every mount that is not an admin's. They now need a certificate that may act as root, or [proof of access to the data directory](bug-content-usage-reveals-size.md), which every mount has.
  A restricted library client gets `ESTALE`, also for its own removed file. Storing the last owner was not chosen: a file without contents leaves no row, and that row would need an expiry.
- **Tests.** The script, `Mount.ASingleUsersMountLocksRemovedFilesAndDeletesContents`, and the two tests of `FileLockPermissions`. **Cost.** One insertion into a hash set for each new inode or link.
