# Bug: `import --resume` acts on a user's markers after a rename of the copy

State: fixed, with a remainder. Found by an independent test of the data directory and the import, by a model: `resume_trusts_markers_after_rename`. It needs a parent that the user can write and that is not sticky.

- **Symptom.** Root's resume created a private directory's files in a directory that the user had made.
- **Cause.** [The check](bug-resume-trusts-users-markers.md) compares the link ctimes of the state directory and of the copy. Each rename advances the latter, and an inode has no birth time.
- **Fix.** A resume by another user than the importer adds nothing to an incomplete entry that the importer owns, unless the source's modes open it to that user: as its owner or through the bits for others,
  along the whole path. The script also follows the error's advice, and requires a complete tree afterwards.
- **Not chosen.** Refusing all markers of other users, or also their entries that only lack an owner: root completes the imports of users who cannot chown, and `resume_skips_failed_attributes` does that.
- **Cost.** If a user who read the source through a group was interrupted, root must remove or chown the reported entries first.
- **Remainder, by reading.** A file with the source's size, mtime and tag counts as a copy that lacks only contents, whoever owns it. Users may own imported files, so the owner proves nothing.
