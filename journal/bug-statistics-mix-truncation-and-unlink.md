# Bug: directory statistics count an unlink without the truncation before it

State: fixed. Script: `statistics_mix_truncation_and_unlink`. Found by an independent test of the servers' fixes, by a model that wrote none of the code.

- **Symptom.** While a file grew from 100 to 900 bytes and was unlinked, a directory with one other file of 1,000 bytes showed 200. It is a regression of [the second round of a gather](bug-half-unlink-in-statistics.md).
- **Cause.** That round added a transaction's difference to an earlier read of a shard. The difference has the size at the time of the transaction, and the read lacked the local change in between.
- **Fix.** A logged directory also logs its local changes, and each change names the inodes that it counts. A transaction is added with every earlier change of those inodes that the read lacks.
  A replacing rename is now logged even where it leaves the count unchanged.
- **Rejected.** Adding all changes up to the transaction, or removing all after it: both pull in further transactions, which other shards may not have applied, or have acknowledged.
  Repeating the gather after any local change would starve a busy directory.
- **Test.** `AtomicStatisticsTest.ATransactionCountsOnlyWithTheChangesThatItDependsOn`. Its first version paused servers, which never delayed a read past the unlink.
- **Cost.** Two messages between servers changed. While a directory is logged, each local change of its counts takes about 150 bytes for 2 s, up to 131,072 of them.

## The bytes of a replacing rename

0.2.0 could show a `byte_count` with only one of the two files of such a rename. The second round ended that: `CountAndBytesIncludeTheSameTransactions` makes those renames, and accepts no such value.
