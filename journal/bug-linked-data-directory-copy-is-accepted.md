# Bug: A copy of the data directory by hard links is accepted

State: fixed. Found by an independent test of the fixes of removed files and the data directory, by a model. The script is `tests/reproductions/linked_data_directory_copy_is_accepted.py`.

- **Symptom.** Mounts started on both the directory and its `cp -al` copy. After a rewrite with fsync on one, the other's read gave `EIO`.
- **Cause.** [The fingerprint](bug-data-directory-copy-loses-writes.md) depended only on the inode of `identity.toml`, which a hard link shares.
- **Fix.** It also includes the directory's inode number.
- **Not chosen.** Refusing an `identity.toml` with several links: a backup by hard links would stop new mounts on the original.
- **Test.** The script. **Cost.** Moving the entries into another directory needs `bind`. A rename of the directory does not.
