# Bug: a directory stat misses the bytes of an acknowledged unlink

State: fixed. Script: `statistics_miss_bytes_of_promoted_link`. Found by an independent test of the latest fixes, by a model.

- **Symptom.** A file has three links. The unlink of the oldest has returned, which moves its bytes to the second's directory. While the second is unlinked, a stat there shows the file without its bytes.
  Another such test found the same with two links, where the second is renamed: `statistics_miss_bytes_beside_rename`.
- **Cause.** The inode's shard applies the later, local unlink first. The prepared one then changes nothing in that directory, so `account_committed_steps` kept a snapshot that has neither.
- **Fix.** A committed `RemoveLinkStep` that leaves the inode clears the snapshots of all directories. A `MoveLinkStep` needs no such rule, because it records both its directories, whichever link is the oldest.
- **Test.** `AtomicStatisticsTest.ALinkCountsWithTheBytesThatItInheritedBeforeItsUnlink`, which failed in four of its five variants. With two rounds of commit, it passed before too.
- **Cost.** After a cross-shard unlink of one of several links, the next stat of each changing directory on the inode's shard waits for a commit.
