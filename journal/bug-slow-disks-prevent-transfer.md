# No leader could hand over its shards while the other disks were slow

**Found by** an independent test of the servers under faults, by a model. Scripts: `hung_leader_stays_beside_busy_disks`, `drain_starves_on_busy_disks` and `slow_commits_prevent_transfer`.

**How it showed.** With a sync of 400 ms every 2 s on the other servers, a server with a hung disk kept its shards until they refused all writes, and `drain` never ended.
With every sync at 240 ms, `drain` never ended under load.

**Cause.** A transfer needed a voter without a sync over 300 ms in the last 3 s, also if the leader could not continue. And it was abandoned after 200 ms, even if the
entries in flight took longer to commit.

**Fix.** Servers report the duration of their recent syncs. A leader that is leaving, has a full disk or a stalled store, or whose sync is far older than those, transfers to one of the fastest voters. The
timeout of a transfer starts when its log is committed, and grows by the time that this took.

The first attempt extended the timeout by the target's reported duration. That missed syncs just below 300 ms, and slow links.

**Tests.** `LeadershipTest.LeaderWithHungJournalTransfersToASlowVoter`, which also requires that equally slow disks move no leadership, and `MembershipTest.DrainCompletesAlthoughAllDisksAreSlow`.

**Cost.** One field in the status message. A transfer holds back writes for about two commits, where it gave up after 200 ms.
