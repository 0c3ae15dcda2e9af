# Bug: After a truncation elsewhere, a read returns truncated bytes instead of the caller's own append

Found by an independent test of the mount, by a model. The script and test is `read_misses_own_append_after_truncation`.

- **Symptom.** In 30 of 30 rounds, a read just after an append returned the bytes from before the truncation.
- **Cause.** The kernel sent the append at its old size, and the mount moved it back. It dropped only the pages at the kernel's offset. The others went with the setattr that follows the call.
- **Fix.** Before the reply, the mount also drops the pages from the true offset up to the kernel's.
- **Checked.** That can provoke a read that lowers the size during the write, which is how [zeros](bug-zeros-beside-append-after-truncation.md) and [errors](bug-read-fails-beside-moved-append.md) arise.
  Beside an appender on a loaded host, one read had zeros in 77,000 truncations before the fix, and one in 81,000 after it. The rate of `EIO` did not change either.
- **Cost.** One more invalidation for each such append.
