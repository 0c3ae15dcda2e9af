# Bug: The data directory's token uses the reserve of full server disks

State: fixed. A regression of [the token](bug-data-directory-clone-loses-writes.md), and a lead of an independent test of the data directory, by a model. It was found by reading, and not
run to exhaustion. The test is `ContentServiceTest.RefusesOnlyAMountsProbeOfTheTokenWhileSpaceIsCritical`.

- **Symptom.** An idle mount causes a commit every 5 to 10 s, and a reserve lasts for a few thousand. Deletes would then fail within hours.
- **Cause.** The replacement of the token ignored the state of the disks.
- **Fix.** A mount first sends a replacement that changes nothing, which the servers refuse while space is critical. So refused attempts leave no files in `tokens/`.
- **First version.** It refused every replacement. An independent test by a model showed that `bind` then failed half way, and neither copy could be mounted (`bind_on_critical_disks_refuses_both_copies`). `bind` now sends no probe.
- **Cost.** One more call for each replacement. While space is critical, a new clone is not refused.
