# No leader was elected if a sync took over 1 s

The design recorded this as a limit. `LeadershipTest.LeadersAreElectedAlthoughSyncsOutlastTheBallot` reproduces it with syncs of 1.1 s and 4 s: all 40 simulated clusters stayed without a leader.

There were two causes. A vote counts only for one ballot after its request, because a voter with an old disk may vote again after its start wait. And while a candidate synced its own
vote, the others began elections for later terms.

Fix: the candidate repeats its request, and the voter renews its vote for that incarnation without a sync. Each response names its request, so every counted vote is still younger than
a ballot. A voter that is still syncing says so, which prolongs the election. A server with an unsynced vote takes no part in pre-votes, and a loser yields while others report one.

| Option | Why not |
|---|---|
| A longer ballot | It lengthens every start, and only moves the limit |
| Votes without a sync | After a power loss of all servers, a delayed append could meet a second leader of its term |
| Waiting for pending votes without a limit | After a split vote, one hung disk would block the next term |
| Letting a loser try again at once | In 1 of the 40 clusters, three candidates overtook each other in turn for 30 sync durations. A longer wait for pending votes, the first guess, changed nothing |
| A backoff without evidence that others still vote | It would prolong the outage after one long stall |

Cost: four fields in the vote messages, and four requests a second to each voter during a long election.
