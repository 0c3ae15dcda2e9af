# A leader that could not write the new membership blocked the change

Found by an independent test of the servers, by a model. `hung_leader_blocks_removal` freezes the disk of an idle server and removes that server. The change never
ended, and 17 of 64 files stopped taking writes. A full file system under `server.toml`, and `drain`, did the same. 0.2.0 passed the script, because it wrote `membership`
only beside `server.toml`.

Cause: a server acts on a membership only once it is durable, so this one stayed at the old version and kept leading. A transfer needed a target with the same version, but all
were newer. It also needed one that reports `can_lead`, but the others were learners of its shards, which it did not know and never confirmed. If it led the membership group,
no other server even learned the committed version.

Fix: a write that has taken 1 s counts like a stalled journal: the server gives up its shards and takes none. If no voter can lead, it transfers to a caught-up voter with a
newer membership. Voters refuse it afterwards, because its version is older. After 3 s it is no longer `up`, so `status` names it.

Tests: the script, and `MembershipTest.LeaderThatCannotWriteItsMembershipIsRemoved` for each server of three cluster sizes.

Cost: where four syncs take over 1 s, each phase of a change can move leaders away and back.
