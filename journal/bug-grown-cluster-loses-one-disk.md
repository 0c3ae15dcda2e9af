# A former sole voter served an empty or old namespace

Found by an independent test of the servers' recorded and suspected faults, by a model.

- `grown_cluster_loses_one_disk`: the first server of a cluster that had grown from 1 to 3 was installed again from its `server.toml`. It served an empty namespace,
  and the 64 creates that it acknowledged were lost.
- `sole_voter_skips_start_wait`: a server restarted as the sole voter at the end of a drain, and led beside the leader of the joint phase, which listed empty directories.

## Cause

A server with only `server.toml` could not tell that it had run before, and took the missing `membership` for version 0. A sole voter also skipped the start wait, although its promises
could date from the previous configuration.

## Fix

- `cluster init`, `start` and `add-server` write `first-start` beside each `server.toml`, and the first start deletes it. Empty data without it counts as lost: the server is rebuilding, so it
  wins no election alone or with other such servers, and it learns the membership from its peers. That also holds for groups that it joins only in the learned membership.
- A change of membership deletes the markers in the cluster directory, from which remote servers are copied.
- The data directory has a second copy of `membership`, for the loss of the server's directory alone.
- Every voter has the start wait.

## Tests

Both scripts; `MembershipTest.FormerSoleVoterWithLostDataAndMembershipWaitsForTheOthers` and `SoleVoterLetsItsPromisesExpireAfterARestart`;
`DataDirectoryTest.AbsentDataCountsAsLostAfterTheFirstStart` and `KeepsTheMembershipAfterTheLossOfEitherFile`.
`LeadershipTest.SingleServerCommitsAndRecovers` asserted the skipped wait; its 500 ms now count from the end of the wait.
`FullDiskTest` starts over on empty disks, so its setup now writes the marker.

## Cost

A sole voter starts 1 s later. A new cluster that is installed from `server.toml` alone does not start until it gets the marker.

## Other options, and what remains

Requiring the marker only with tolerance 0 would have kept such installations working. But the three first servers of a cluster that grew to seven could then form a second one.
Refusing to start would not do, because the server cannot know its real tolerance before it hears a peer.

A machine that is restored whole from before the growth has the same files as a one-server cluster that restarts, so no rule can tell them apart while it hears no peer.
