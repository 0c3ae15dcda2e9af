# Bug: `import --resume` acts on a user's markers after a rename of the copy

State: open. Found by an independent test of the data directory and the import, by a model: `resume_trusts_markers_after_rename`. It needs a parent that the user can write and that is not sticky.

- **Symptom.** Root's resume created a private directory's files in a directory that the user had made.
- **Cause.** [The check](bug-resume-trusts-users-markers.md) compares the link ctimes of the state directory and of the copy. Each rename advances the latter, and an inode has no birth time.
- **Untried fix.** Accept another user's markers only for entries that this user could have imported, or only with an option that names the user. Refusing them all would keep root
  from completing the imports of users who cannot chown.
