# Bug: A removed open file that no mount has written keeps an old size

State: fixed for a resize by a mount. Found by an independent test of the fixes of removed files and the data directory, by a model. The script is `tests/reproductions/removed_sparse_file_keeps_old_size.py`.

- **Symptom.** Mount A had a file from the library open. B truncated it from 0 to 5,000 bytes, or from 5,000 to 0, and removed it. A's `fstat` and reads had the old size. All bytes are zeros.
- **Cause.** [The final size](bug-removed-file-shows-truncated-bytes.md) is in the removal record, and `erase_inode` writes none unless `may_have_contents()`.
- **Not chosen.** A record for each resized file: only mounts erase records, so they would accumulate in a cluster that has only library clients.
- **Fix.** The first resize by a mount, which the servers know by its fingerprint, starts a new generation, as a truncation to 0 does. The script is the test.
- **Cost.** One more removal record at that resize, and one at the removal.
- **Remains.** A file that only library clients have resized. Records that the servers erase by themselves would cover it, but would add two writes to most unlinks of the library.
