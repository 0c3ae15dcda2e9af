# Bug: a revocation stalls a cluster whose disks are all slow

State: open. Script: `revocation_stalls_slow_cluster`. Found by an independent test of the servers' fixes, by a model that wrote none of the code.

- **Symptom.** With syncs of 0.7 to 1 s, writes stalled for 9.1 to 11.0 s and reads for 4.8 to 7.4 s. In 0.3.0 they stalled for up to 5.6 and 3.0 s.
- **Cause (read).** A membership write takes four syncs, so each server in turn counts as stalled, and hands its shards to an equally slow voter. Each also
  [refuses reads](bug-revoke-refused-during-stuck-change.md) until it has stored the revocation. That stays, because answering the revoked holder is worse.
- **Fixed in part.** Beside slow voters, a membership write now counts as hung only after twice their time for four syncs (`MembershipTest.ASlowMembershipWriteMovesNoShardToAnEquallySlowDisk`).
  In two runs under load, writes then stalled for under 7 and for 8.2 s, and reads for 5.7 and 6.9 s.
- **Untried.** Let sessions enforce a fetched revocation before it is stored, in a list apart from the membership. Hand over a shard only to a voter that has stored the new membership.
