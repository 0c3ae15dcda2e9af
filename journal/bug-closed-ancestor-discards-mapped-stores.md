# Bug: Closing an ancestor discards stores into a shared mapping on a single user's mount

State: open. Found by an independent test of the fixes of access control, by a model. The script is `tests/reproductions/closed_ancestor_discards_mapped_stores.py`.

- **Symptom.** After a store into a mapping, an admin gave the file's directory mode 700. `msync` and `close` gave `EACCES`, and the file kept its old bytes. The stores were never confirmed.
- **Cause** (by reading). `list_mutated_inodes` exempts only `write_lock::Publish` from the check of the ancestors. A mapping takes the write lock at writeback, and that `Acquire` is denied.
- **Untried fix.** Exempt the acquisition too, for a session with access to the data directory. That is not enough: the mount then reads the inode, which has the same check, and exempting reads would reveal
  the attributes of files that the user cannot reach. The mount needs a proof that it has the file open.
- **Judged again, and not built.** Holding the write lock from the `open` on fails at the first recall, and its polls are reads too. Retaining the pages only postpones the loss to the last close.
