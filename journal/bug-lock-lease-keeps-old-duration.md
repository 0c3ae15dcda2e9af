# Bug: lock leases keep their old duration after `lease_ms` is lowered

State: fixed. Found by a model that read the code.

- **Symptom.** A session that held file locks through the restart kept the longer lease, so its death delayed waiters by that. Exclusion held, because both ends used the same duration.
- **Cause.** A renewal only raised the stored duration.
- **Fix.** Replies name the new duration at once. The stored one follows when the authority has served for the old one, because a client whose replies are lost still relies on an earlier reply.
- **Test.** `FileLockScenario.ALeaseShrinksAfterTheGrantLeaseWasLowered`. **Cost.** None.

## Found in the first fix

By an independent test of that fix, by a model that wrote none of the code.

`lowered_lease_ends_confirmed_lock`: the age of the term was compared with a stored duration that had shrunk by the same age, so a lock ended within its confirmed time. The end is now fixed when
the row is restored. The test is `ALeaseKeepsItsConfirmedTimeAfterTheGrantLeaseWasLowered`.
