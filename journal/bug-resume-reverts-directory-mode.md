# Bug: `import --resume` undoes changes, or exits with 0 after a wrong copy

State: fixed. Scripts: `resume_reverts_directory_mode`, `resume_keeps_stale_contents`, `resume_skips_failed_attributes`, `resume_cannot_join_hard_links`,
`resume_overwrites_new_empty_file`. Found by an independent test of the operator's tools, by a model that wrote none of the code.

- **Symptom.** A resume undid a user's `chmod 700` and chown, filled a user's new empty file, gave old contents the source's new mtime, omitted owners and xattrs that the
  first run had failed to set, and split hard links after an outage.
- **Cause.** The import stored no progress. It inferred it from mode 700 and from times, which users and live sources also produce. After an `unknown` create, the next link
  created a second inode.
- **Fix.** `ImportState` keeps markers in a directory beside the destination. One marker covers the whole tree while its root has mode 700, so no other user can change
  it. An entry with a lasting error gets its own marker before its ancestors open. After a timeout or `ENOSPC` no marker could be written, so the ancestors stay closed.
  An entry without a marker is complete: a resume only adds its contents, and reports a missing name instead of creating it. Even a marked entry is kept and reported if
  its owner, mode, size or mtime is one that the import cannot have set. The names of one inode share its outcome.
- **Rejected.** A marker xattr: symlinks and FIFOs cannot have one, and a user cannot remove it after the final chmod. Building each file under a temporary name: it does not
  help directories, and a name can already have 255 bytes. A marker for every entry: two more commits for each file.
- **Tests.** The scripts, and `ImportTest.Resume*`. `ResumesAfterEachStep` now also creates the root's marker in its setup; its assertions are unchanged.
- **Cost.** Five more calls for each import, and one for each failed entry. An import that 0.2.0 left incomplete has no markers, so its gaps are reported and not filled.

## Found in the first fix

By an independent test of that fix, by a model that wrote none of the code. Each is fixed, and its script is its test.

| Script | Mistake | Fix |
|---|---|---|
| `import_never_completes_large_xattrs` | `ENOSPC` counted as an outage, but it also means too many xattrs, so the whole tree stayed closed for good | Only a failed marker shows that the disks are full |
| `resume_before_source_is_mounted` | A resume completed a directory whose source was empty for the moment, and dropped markers that it had not visited | A name or marker that the source lacks is reported, and keeps the copy incomplete |
| `resume_counts_xattrs` | An equal count was taken for equal xattrs | The names are compared |
| `resume_fills_users_file_at_marked_name` | A vanished source name got a marker, and a user's new file there got the private bytes | It gets none, and in a complete directory only the importer's own inodes are filled |
| `resume_reverts_chmod_of_marked_entry` | After a failed chown, mode 600 or 700 looked like the initial mode | A marker says that the mode was set |
