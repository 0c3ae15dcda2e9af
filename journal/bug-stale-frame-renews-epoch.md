# Bug: a frame that waited during a pause makes an old request epoch count as recent

State: fixed. Found by a model that read the code. It was reproduced in unit tests only.

- **Symptom.** After a pause of 20 minutes, a client or server read a buffered frame, and gave new mutations its expired epoch. A first copy is then refused and renumbered, but a resent one stays `unknown`.
- **No mutation applies twice.** The suspicion that it could was wrong. A shard erases a client's results only after raising its stored `expired_epoch` to their highest epoch, and all copies of a mutation
  have one epoch. So whatever the sender believes, a copy finds its result or is refused (`ResultTable::find_result`).
- **Cause.** Both took the time at which they read the frame for the age of its epoch. Calls that left the pacer also skipped the check of that age.
- **Fix.** The client uses the send time of its renewal, which the update echoes. A server whose epoch timer is over 30 s late takes no epoch for recent in its next second.
- **Tests.** `MutationTest.AnUpdateThatWaitedDuringAPauseMakesNoEpochRecent`, `MeshTest.AFrameThatWaitedDuringAPauseMakesNoRequestEpochRecent`.
- **Cost.** After such a pause, the mutations of a server's new sessions wait up to 2 s.
