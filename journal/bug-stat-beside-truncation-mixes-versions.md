# Bug: A stat beside a truncation has the old size with the new mtime

Fixed for callers in the mount's PID namespace. Found by [an independent check](mount-races.md#a-stat-beside-a-truncation), by a model. Script: `stat_beside_truncation_mixes_versions`.

- **Symptom.** On a mount that may not read its callers' stacks, 243 of 692 sizes were seen with two mtimes.
- **Cause.** The test machine's Linux 7.3 reports its own size until the truncating thread has applied its reply. In Debian's 7.3 source, `fuse_do_getattr` takes both from the reply, so the
  code that does this was not found. The first fix waits for that thread by its stack.
- **Fix.** Without a stack, a getattr waits for the truncation's reply, and then until that thread sleeps or has run for 200 µs by `/proc/TID/schedstat`.
- **Wrong guess.** The limit was recorded for mounts for one user. With a user's certificate, a mount by root still reads stacks, and the script passed.
- **Cost.** A stat waits for a running truncation of its file, as on other mounts, and up to a scheduler tick if that thread keeps its core.
