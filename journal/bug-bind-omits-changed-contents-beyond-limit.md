# Bug: After a restore, `bind` names only 1,000 changed files

State: fixed. Found by an independent test of the restore, by a model. The script, which is also the test, is `bind_omits_changed_contents_beyond_limit`.

- **Symptom.** Of 1,200 files that were overwritten since the backup, 200 were in no report, and read the newer bytes without an error.
- **Cause.** The check kept 1,000 problems, which suits a scrub that can be repeated. But only the `bind` that changes the epoch compares with the backup.
- **Fix.** That `bind` lists all problems.
- **Cost.** Its memory and its output grow with the count of changed files.
