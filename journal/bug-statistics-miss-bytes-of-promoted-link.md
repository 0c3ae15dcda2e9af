# Bug: a directory stat misses the bytes of an acknowledged unlink

State: open, and no fix was tried. Script: `statistics_miss_bytes_of_promoted_link`. Found by an independent test of the latest fixes, by a model.

- **Symptom.** A file has three links. The unlink of the oldest has returned, which moves its bytes to the second's directory. While the second is unlinked, a stat there shows the file without its bytes.
- **Cause (by reading).** The inode's shard applies the later, local unlink first. The prepared one then changes nothing in that directory, so `account_committed_steps` keeps a snapshot that has neither.
- **Untried.** Clearing the snapshots of all directories for a `RemoveLinkStep` that may move an uncommitted size.
