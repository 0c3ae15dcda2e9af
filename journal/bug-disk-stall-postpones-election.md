# After a disk stall, a healthy majority waited four times as long

**Found by** an independent test of the [elections with slow syncs](bug-no-leader-with-slow-syncs.md), which caused it, by a model. Script: `disk_stall_postpones_election`.

**How it showed.** Two of three disks hung during an election. One recovered after 12 s, and some shards had no leader for another 47 s.

**Cause.** A candidate that lost yields for four times the sync of its own vote, while another server reports an unsynced vote. A hung server reports that for ever.

**Fix.** It takes the shorter sync of its last two elections since the group had a leader, so one stall predicts nothing. A fixed cap would have brought back the old bug for syncs beyond it.

**Test.** `LeadershipTest.AStallThatHasEndedPostponesNoElection`.

**Cost.** With disks that are always slow, the first election can be overtaken. Two long stalls in successive elections, beside a hung disk, still cause the wait.
