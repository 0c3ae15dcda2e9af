# Bug: a removed open file loses its xattrs

The changelog says that removed open files support every call. If another client removes the file, `fgetxattr` and `flistxattr` give `ESTALE`.

State: fixed for files that have a removal record. Found by an independent check of the manual's contradictions, by a model. Script: `tests/reproductions/removed_open_file_loses_xattrs.py`.

- Control: the mount that has the file open removes it. PASS.
- Cause: the removal deletes the xattrs with the inode. Only the removing mount can copy them first.
- Fix: the removal copies the xattrs to a row that is erased with the removal record, and a mount reads it at its first `ESTALE`. It also replaces what the mount had
  cached, which could be an empty list from before a `setxattr`. Earlier releases ignore the row, so the format version stays.
- Tests: the script, and `ContentServiceTest.KeepsTheXattrsOfARemovedFileUntilItsErasure`.
- Cost: the removal of a file with contents and xattrs reads and writes them once more, and their space is freed only after the retention.
- Remains: directories, and files that no mount has written, have [no record](bug-removed-sparse-file-keeps-old-size.md). A certificate that may not read all values gets none.
- Not chosen: reading them at each `open` would cost a call, and would miss later changes.
