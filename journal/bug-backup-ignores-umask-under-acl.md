# Bug: a backup is readable by everybody

State: fixed. Script: `backup_ignores_umask_under_acl`. Found by an independent test of the operator's tools, by a model that wrote none of the code.

- **Symptom.** In a directory with a default ACL, the backup had mode 644.
- **Cause.** The command set the umask and opened a stream, which asks for mode 666. Linux ignores the umask under a default ACL.
- **Fix.** `create_private_file` creates the partial file first, with `O_EXCL` and mode 600. No other code relies on the umask.
- **Test.** The script. **Cost.** None.
