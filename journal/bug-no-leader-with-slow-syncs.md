# No leader was elected if a sync took over 1 s

The design recorded this as a limit. `LeadershipTest.LeadersAreElectedAlthoughSyncsOutlastTheBallot` reproduces it with syncs of 1.1 s and 4 s: all 40 simulated clusters stayed without a leader.

There were two causes. A vote counts only for one ballot after its request, because a voter with an old disk may vote again after its start wait. And while a candidate synced its own
vote, the others began elections for later terms.

Fix: the candidate repeats its request, and the voter renews its vote for that incarnation without a sync. Each response names its request, so every counted vote is still younger than
a ballot. A voter that is still syncing says so, which prolongs the election. A server with an unsynced vote takes no part in pre-votes.

| Option | Why not |
|---|---|
| A longer ballot | It lengthens every start, and only moves the limit |
| Votes without a sync | After a power loss of all servers, a delayed append could meet a second leader of its term |
| Waiting for pending votes without a limit | After a split vote, one hung disk would block the next term |
| After a refusal, waiting for twice the candidate's own sync | 1 of the 40 clusters had no leader for a shard after 30 sync durations |

Cost: two fields in the vote messages, and four requests a second to each voter during a long election.
