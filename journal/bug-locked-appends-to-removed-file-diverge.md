# Bug: Locked appends to a removed file diverge between mounts

State: fixed for changes under file locks of a file that has a removal record. A lead of an independent test of the mount under load, by a model. The scripts are `locked_appends_to_removed_file_diverge`,
and `locked_changes_of_removed_file_diverge`, which compares random changes with a local file system.

- **Symptom.** Two mounts append to a removed file in turn, under an `flock`. The first never reads the second's record.
- **Cause.** A removed inode keeps its file locks, but has no write lock and no published size. Each mount kept a size of its own, and continued in a private copy once another had changed the length (`orphan_contents.h`).
- **Fix.** A mount that has taken a file lock changes the shared content file in place, truncations included. Before the first change, it cuts off truncated bytes, extends the file to the size, and sets the mode 0601.
  That mark says that the length is the size, which each acquisition and each change then reads. Without it, a short file could not be told from lost bytes, nor a long one from truncated bytes.
  The mark exists only on contents that await their deletion; `bind` clears it where a restore has undone the removal.
- **Not chosen.** Publishing the size in the removal record: it needs a new message. Refusing the second mount's lock or write: a program that locks a stale pid file and rewrites it would fail.
  Sharing without a lock too: each removed temporary file would keep its space for the retention.
- **Cost.** A file that is locked and first written after its removal keeps its space for the retention. Each change of a removed file takes up to two more `statx`, and each lock of it an `open`.
  An append without a lock makes a private copy if the last change before the removal was a truncation or an import. If another mount truncates what a mount has written since its last lock call, that mount reports a lost write.
  Nothing was run on NFS.
- **Remains** (`unshared_removed_file_diverges`). A mount that has made a private copy before its first lock stays in it, and appends without a lock can overwrite each other. A file without a removal record, which no mount had written,
  resized or created for writing, has nothing that would delete a shared content file, so each mount's is private.
- **Regressions of this fix.** See `bug-lost-lock-truncates-removed-file.md` and `bug-range-locked-writes-to-removed-file-are-lost.md`.
