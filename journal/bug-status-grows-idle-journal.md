# `cluster status` grew an idle server's journal

Found by an independent test of the fix of `hung_disk_shows_up`, by a model; that fix caused it. The journal grew by 4 KiB for each call, 1,719 KiB in 240 s.

- **Cause.** To find a hung disk, `ParticipationMonitor::probe_journal` appends and syncs a record. `Checkpointer::start_checkpoint` returned before the trim if no shard had a new commit.
- **Fix.** After 64 syncs without a commit, it rewrites the votes and the uncommitted entries, and trims, without writing to the store. The [stored epoch](bug-resend-refused-after-idle-restart.md) alone
  would make the script pass, but not on a server without a quorum.
- **Tests.** `status_grows_idle_journal` and `ParticipationTest.ProbesAreTrimmedWithoutACommit`.
- **Cost.** One more sync for each 64.
