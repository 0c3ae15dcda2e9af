# Bug: An upgrade beside a hung disk stops half the shards

State: fixed. Found by an independent test of the operator's tools, by a model. Script: `upgrade_beside_hung_disk`.

- **Symptom.** The file system of one server of 3 was frozen. `cluster upgrade` restarted server 0, and then 23 of 64 writes succeeded for the 30 s that were watched.
- **Cause.** The command trusted `is_up`, which [ignored the disk](bug-hung-disk-shows-up.md).
- **Fix.** That of `is_up`, and the [5 s of checks](bug-upgrade-beside-cut-off-server.md) before each restart. The command's own requests for the status make each server sync its
  journal, so those 5 s also reveal the hung disk of an idle server.
- **Tests.** `ParticipationTest.EndsWithAHungJournal`, `ParticipationTest.AProbeFindsTheHungJournalOfAnIdleServer` and `UpgradeCheckTest.EveryMemberMustBeUp`.
- **Cost.** None beyond those two fixes.
