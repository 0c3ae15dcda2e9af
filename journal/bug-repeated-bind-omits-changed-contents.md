# Bug: An interrupted `bind` loses its report

State: fixed. Found by an independent test of the data directory and the import, by a model. The script, which is also the test, is `repeated_bind_omits_changed_contents`.

- **Symptom.** Neither the interrupted run nor its repetition reported a file that was overwritten after the backup.
- **Cause.** `bind` printed the report after it had written the epoch and fenced all shards. A repetition that finds the epoch does not compare with the backup.
- **Fix.** It prints and flushes the report before it writes the epoch.
- **Cost.** A report no longer shows that the `bind` has completed; the exit code does.
