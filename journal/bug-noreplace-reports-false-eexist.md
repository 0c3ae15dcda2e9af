# Bug: `RENAME_NOREPLACE` gives `EEXIST` for names that never existed together

Fixed, within [limits](../docs/reference/limits.md#renames-through-a-mount). Seen by [an independent check](independent-check.md), by a model. Script: `noreplace_reports_false_eexist`.

- **Symptom.** While a client created and removed the source and the target in turn, 6 of 5,187 renames gave `EEXIST`.
- **Cause.** The kernel looks the two names up in turn, and fails the call by itself if it finds both.
- **Fix.** When the lookup of such a call's target finds an inode, the mount reads the source again. If that has changed, it answers `ENOENT`, so the kernel sends the rename and the cluster decides.
- **Failed attempt.** The first version tested only whether the source was absent. The script still failed once, with a source that had been created again.
- **Cost.** Each rename onto an existing name reads its caller's arguments.
- **Remains.** That needs the right to trace the caller. A cached directory as the target keeps `EEXIST`, because `ENOENT` would drop its dentry.
