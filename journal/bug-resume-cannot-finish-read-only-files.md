# Bug: a user's `import --resume` cannot complete read-only files

State: fixed. Script: `resume_cannot_finish_read_only_files`. Found by an independent test of the fixes, by a model that wrote none of the code.

- **Symptom.** After full disks, 256 files of mode 444 lacked their xattrs, and each resume by their owner reported `EACCES`.
- **Cause (read).** Since the fix of `import_never_completes_large_xattrs`, `ENOSPC` from an xattr no longer stops the final chmod, and setting an xattr needs write permission.
- **Fix.** After `ENOSPC`, the entry keeps its initial mode and owner, unless its xattrs exceed the inode's own limit, which the import computes. The script is the test, run by hand.
