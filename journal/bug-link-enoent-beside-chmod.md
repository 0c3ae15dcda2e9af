# Bug: `link` fails with `ENOENT` beside an `fchmod` and the unlink of another name

State: fixed. Found by an independent test of the mount, by a model. The script, which is also the test, is `link_enoent_beside_chmod`.

- **Symptom.** On one mount and without a fault, 27 of 1,200 links of an existing file failed.
- **Cause.** The reply to a chmod of an open file has that file's cached attributes, whose link count nothing updated. The kernel applied a count of 1, an unlink lowered it to 0, and `vfs_link` refuses such an inode.
- **First attempt.** Lookups alone updated the open file's count. 34 to 47 links still failed: the chmod can read the count before the unlink's lookup, and its reply then supersedes that of the lookup.
- **Fix.** Lookups and the mount's own `link` both update it. Three runs had no failure.
- **Remains, by reading.** The same race after a link on another mount.
