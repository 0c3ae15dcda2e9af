# Bug: a removed open file loses its xattrs

The changelog says that removed open files support every call. If another client removes the file, `fgetxattr` and `flistxattr` give `ESTALE`.

State: open. Found by an independent check of the manual's contradictions, by a model. Script: `tests/reproductions/removed_open_file_loses_xattrs.py`.

- Control: the mount that has the file open removes it. PASS.
- Cause: the removal deletes the xattrs with the inode. Only the removing mount can copy them first.
- Untried fix: keep the xattrs of a removed file until its removal record is erased, which changes the stored format and the protocol.
  Reading them at each `open` would cost a call, and would miss later changes.
