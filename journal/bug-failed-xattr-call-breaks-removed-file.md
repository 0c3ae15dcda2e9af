# Bug: A refused xattr change makes a removed file's xattrs stale

Found by an independent test of the mount's fixes, by a model. The script and test is `failed_xattr_call_breaks_removed_file`.

- **Symptom.** After `ENODATA` from `fremovexattr` and a removal elsewhere, each xattr call gave `ESTALE`.
- **Cause.** The mount forgot the file's xattrs after any change, and a file that never had one leaves no record of them.
- **Fix.** It forgets them only if the change has or may have applied.
