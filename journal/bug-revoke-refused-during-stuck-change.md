# Bug: a revocation is refused, or bypassed

State: fixed. Found by independent tests of the servers' recorded faults and of access control, by models that wrote none of the code.

## `revoke_refused_during_stuck_change`

- **Symptom.** With two of five servers dead in the joint phase of a drain, `revoke` failed after 60 s and blamed the quorum, which the membership group had.
- **Cause.** `begin_change` refused every change after the learning phase.
- **Fix.** A revocation takes a version in any phase. It repeats each group's configuration, and the next phase needs every group settled in the latest version, so the argument for the phases is unchanged.
  `adopt_membership` had taken any successor of a retiring version for the end of the change, and now checks the phase.
- **Tests.** The script, and `MembershipTest.RevocationTakesAVersionInEveryPhase`. The random membership changes of the simulators already drew revocations in every phase, which now apply.
- **Cost.** A revocation restarted the wait of one lease in its phase, which was [a bug](bug-revocations-starve-membership-change.md).

## `revoked_writes_through_resumed_server`

- **Symptom.** A server that was paused during a revocation accepted the holder's new sessions when it resumed. They created 44 files in four rounds.
- **Cause.** Only the session server checked revocations, and it forwarded calls before it had fetched and stored the new membership.
- **Fix.** Mutations and file lock calls carry the certificate's serial number, and the authority refuses a revoked one.
- **Not chosen.** Refusing all requests of a server with an older membership: a slow disk would then cut off all its clients, and its router would resend the revoked call once it had caught up.
- **Reads.** They are shared between clients, so they have no certificate, and that server answered them until it had stored the membership. Now the header of each frame between servers has the sender's
  number of revocations, so no value or lease arrives before that news. A server with fewer refuses each read when its reply is due, and reports itself as disconnected, which moves the sessions away from a slow disk.
  The cost is a byte in each frame, and a pause of reads at each revocation, [now of one round trip](bug-revocation-stalls-slow-cluster.md). Administrative calls are not refused, because `revoke` needs their answers.
- **Tests.** The script, and `SingleUserTest.AServerThatMissedARevocationServesItsHolderNothing`. **Cost.** Up to 11 bytes in each forwarded mutation.
