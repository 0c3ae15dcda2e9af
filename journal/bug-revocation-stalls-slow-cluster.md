# Bug: a revocation stalls a cluster whose disks are all slow

State: fixed. Script: `revocation_stalls_slow_cluster`. Found by an independent test of the servers' fixes, by a model that wrote none of the code.

- **Symptom.** With syncs of 0.7 to 1 s, writes stalled for 9.1 to 11.0 s and reads for 4.8 to 7.4 s. In 0.3.0 they stalled for up to 5.6 and 3.0 s.
- **Cause.** A membership write takes four syncs, so each server in turn counted as stalled, and handed its shards to an equally slow voter. Each also
  [refused reads](bug-revoke-refused-during-stuck-change.md) until it had stored the revocation.
- **First fix, which was partial.** Beside slow voters, a membership write counts as hung only after twice their time for four syncs (`MembershipTest.ASlowMembershipWriteMovesNoShardToAnEquallySlowDisk`).
  In two runs under load, writes then stalled for under 7 and for 8.2 s, and reads for 5.7 and 6.9 s. Its test ended all writes at one instant. In a real cluster, the leader of the membership group ends its write before the others start,
  and the fallback to a voter with a newer membership gave it every shard after 1 s.
- **Fix.** That fallback waits for twice the voter's time for four syncs too. And the sessions enforce the revocations of a fetched membership, which is committed, while it is being written. They keep them apart from the cluster map, so a
  server still reports and announces only what it has stored, and `revoke` returns no earlier.
- **Tests.** The script, which failed with 8.5 s for both before, and passed three times after. `MembershipTest.ASlowMembershipWriteMovesNoShardToASlowDiskThatFinishesFirst` and the two tests `SingleUserTest.AServerThatStillWritesARevocation*` failed before.
  `AServerThatMissedARevocationServesItsHolderNothing` now hangs in the write of an earlier revocation, so that its server still does not know the holder's.
- **Cost.** Beside disks with syncs of 700 ms, a leader whose membership write really hangs keeps its shards for 5.6 s instead of 1 s. Each loop keeps a second copy of the revoked serial numbers.
- **Limit.** A server fetches no membership while it writes one. So a second revocation during that write still makes it refuse reads until the write ends.
