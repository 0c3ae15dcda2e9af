# Bug: Slow reports of a mount's nodes let a held file be deleted

State: fixed. A lead of an independent test of removed files, by a model. The script is `slow_node_reports_lose_removed_file`.

- **Symptom.** With a retention of 1 s, 250,000 cached files and some shards without a quorum, the contents of a removed file on a healthy shard were deleted while `O_PATH` held it.
- **Cause.** [The reports of nodes](bug-bound-removed-file-is-reclaimed.md) went out one at a time, and each 4,096 files on a shard without a leader cost a timeout of 2 s.
- **Fix.** Up to 64 reports are in flight, so 262,144 files share one timeout. The test is `ContentCaller.ShardsWithoutAQuorumDelayNoConcurrentCall`.
- **Wrong guess.** Two runs showed nothing, because five servers tolerate two failures by default.
- **Remains.** By calculation, the default retention is exceeded with about 6 million cached files on such shards.
