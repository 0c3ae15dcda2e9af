# Bug: A cut-off holder's `ftruncate` erases the next holder's bytes in a removed file

State: fixed. Found by an independent test of file contents, by a model. The script, which is also the test, is `lost_lock_truncates_removed_file`.

- **Symptom.** An `ftruncate` waited beyond the lock lease, then succeeded, and erased what the next holder had written and synced.
- **Cause.** A regression of `bug-locked-appends-to-removed-file-diverge.md`. The server refuses the fenced truncation as `stale`, and the mount then cuts the shared content file itself. It had checked the caller's locks only before that wait.
- **Fix.** It confirms them again after its last wait, as a write does.
- **Remains** (by reading). No server fences that system call, so a mount that is paused beyond the lease between the check and the call still makes it.
