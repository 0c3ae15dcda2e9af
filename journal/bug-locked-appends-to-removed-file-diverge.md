# Bug: Locked appends to a removed file diverge between mounts

Open. A lead of an independent test of the mount under load, by a model. The script is `locked_appends_to_removed_file_diverge`.

- **Symptom.** Two mounts append to a removed file in turn, under an `flock`. The first never reads the second's record.
- **Cause.** A removed inode keeps its file locks, but has no write lock and no published size. Each mount keeps a size of its own, and continues in a private copy once another has changed the length (`orphan_contents.h`).
- **Untried fix.** Publish the size and the generation in the removal record. The content file's length is no substitute: it can include truncated bytes, and a truncation of a removed file is private.
