# Bug: a backup is readable by everybody

State: fixed. Script: `backup_ignores_umask_under_acl`. Found by an independent test of the operator's tools, by a model that wrote none of the code.

- **Symptom.** In a directory with a default ACL, the backup had mode 644.
- **Cause.** The command set the umask and opened a stream, which asks for mode 666. Linux ignores the umask under a default ACL.
- **Fix.** `create_private_file` creates the partial file first, with `O_EXCL` and mode 600. No other code relies on the umask.
- **Test.** The script. **Cost.** None.

## Found in the first fix

By an independent test of that fix, by a model that wrote none of the code. Each is fixed, and its script is its test.

`backup_blocked_by_old_partial_file`: with `O_EXCL`, a killed backup's file blocked the next one with the same pid, as in a container. The name now has a random number.
