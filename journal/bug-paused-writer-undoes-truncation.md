# Bug: A paused writer shows the truncated bytes of a removed file

State: fixed. Found by an independent test of the mount's contents, by a model. The script, which is also the test, is `paused_writer_undoes_truncation_of_removed_file`.

- **Symptom.** Mount A wrote 5,000 bytes and was paused for a lease. B truncated the file to 12 bytes and removed it. A's descriptor still had 5,000.
- **Cause.** `handle_lock_loss` added the unpublished writes to the orphan's final size, although the truncation followed them.
- **Fix.** It keeps a final size that shows a later truncation or `set_times`. That already includes the valid part of the content file's tail.

## Short reads after a longer pause

State: open, without a script. A lead of an independent test of removed files, by a model: after a pause beyond the retention, a file that was truncated and removed keeps its old size,
but reads end early without `EIO`. The removal record with its final size is gone by then. No fix was tried.
