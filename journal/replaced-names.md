# Calls on a name that keeps being replaced

## Problem

A stat looks the name up on one shard and reads the inode on another. With renames queued on the name, the second read
waits for the next rename's prepared lock and then finds the inode removed, so a retry is more likely to fail than to succeed.
The library had the same loop for mutations by path, for listings and totals of a replaced directory, and for replaced ancestors.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Keep removed inodes in memory, and answer with their last value | Linearizable for a stat, with no extra round trip. It costs every unlink, has no exact directory statistics, and cannot serve `link` or `lock` |
| Run the call as a transaction over both shards | It queues behind every waiting rename, and each attribute operation would need a stored step |
| Let the session server resolve the name of a mutation | A resent copy could reach another inode on another shard, and apply twice |
| On a retry, hold a shared lock on the name until the call ends | Chosen. One mechanism serves every call, and no result depends on it |

In FIFO order the reservation would wait for all queued renames. It waits for one instead: it goes to the head of the
queue while a writer holds the name, and behind the first writer while readers hold it. Neither side can starve.

The session server reserves at its first retry. The library does so at its second, because one stale inode usually means
a plain removal, and its reserving walk bypasses the cache.

This is the only lock that is held while a client acts, so it ends after 250 ms. A call that takes longer, such as a `lock`
that waits for another holder, may still have to retry.

## Measurements

32 sessions rename over one name or over separate names, while another calls stat every 5 ms. 3 local servers on 32 cores with a load
average of about 70 from other work, one run of 8 s each.

| | Stat p99, one name | Stat p99, separate names | Renames/s, one name |
|---|---|---|---|
| Before | 542 ms | 31 ms | 206 |
| After | 35 ms | 40 ms | 219 |
