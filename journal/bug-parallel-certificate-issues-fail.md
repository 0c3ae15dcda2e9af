# Bug: Concurrent `certificate issue` commands fail

State: fixed. Found by an independent test of the fixes of access control, by a model. The script is `tests/reproductions/parallel_certificate_issues_fail.py`.

- **Symptom.** With 4 commands at a time, 88 of 300 failed with `ENOENT`.
- **Cause.** Each command had begun to record the admin's certificate too, and all used one temporary file for that.
- **Fix.** An equal record is not written again, and a new one goes through a temporary file with a random name.
- **Test.** The script. **Cost.** One more sync of the directory for each new record.
