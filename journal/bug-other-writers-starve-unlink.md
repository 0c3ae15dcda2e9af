# Other writers starve an unlink

**Found by** an independent test of locks, by a model that wrote none of the code. Script: `other_writers_starve_unlink`.

**How it showed.** An unlink timed out after 20 s, while short-lived readers and two writers of single groups used the file.

**Cause.** The first write of a key resumed its grants, although the unlink still waited for another key. A new reader got a grant and died, and the unlink's waits alternated between the keys.

**Fix.** A recall notes how many keys of the shard its writer has. A write of fewer keys leaves the key cooling until that writer's timeout. A count of waiters would not do: a writer's wait on one shard can end
long before its wait on another.

**Test.** `ValidatedRecallTest.WritersOfSingleGroupsResumeNoGrantsWhileAnUnlinkWaits` in the simulator.

**Cost.** After an abandoned unlink, a file's groups can stay uncached for up to 1.01 leases and 250 ms, even if they are written. Two writers of equally many keys do not protect each other.
