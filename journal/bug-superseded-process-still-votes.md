# Two processes with one server id formed two quorums

Found by an independent test of replication, disks and membership, by a model.
Server 2 hung, and was started elsewhere with an empty disk. After the old process resumed, it acknowledged 64 creates with server 0, and the new one served without them with server 1.

## Cause

Confirming an incarnation did not end the confirmation of the earlier one.

## Fix

Confirmations have stamps, which a quorum of the other voters learns before the new process counts. `docs/design/replication.md` has the rules. A vote also names the candidate's
incarnation, because it could reach the other process, which was a candidate in the same term. The superseded process exits with code 3, after which systemd does not restart it.

## Tests

`superseded_process_still_votes`, `DurabilityTest.SupersededProcessFormsNoQuorumAndExits`, `RandomFaultsTest.KeepsGuaranteesWithMixedImagesAndSecondProcesses`, and
`models/restart.pml` with `SECOND_PROCESS`.

## Cost

The Raft messages change, and appends and their responses grow by a few bytes. A recovery election without a confirmed quorum ends the confirmation of all voters for one round trip.

## Other options, and what remains

- Banning earlier incarnations in the mesh does not work: they are random, so a late frame of a dead process would ban the live one. For the same reason a process exits only for a stamp that another has
  accepted, and otherwise just becomes unconfirmed.
- A recovery winner that confirms its voters without a round would leave a confirmed voter unaware. Sending the stamps with the vote request needs no further round.
- The model's search with three terms found no error in 36 million states, but did not finish in 6 GB. Its first counterexample was a fault of the model, which confirmed
  whichever process ran after a recovery election, and not the one that had voted.
- A sole voter cannot be fenced by others. A second process with an empty disk is rebuilding and does not serve, but one with a copy of the data does.
