# A plan that will not run breaks live locks

**Found by** independent tests of locks and of recorded histories, by models that wrote none of the code. Scripts: `guessed_plan_breaks_lock`,
`failing_rename_breaks_lock`, `link_unlink_breaks_unrelated_lock`, `cached_link_unlink_breaks_lock`, `rename_waits_for_leases_in_series`.

**How it showed.** A failing `rmdir` or rename, or the unlink of one of several links, waited one lease and broke another session's explicit lock. A replacing rename waited
for two paused clients in series.

**Cause.** A barrier on the coordinator's shard ended a try before any participant had validated the plan's guesses, and the recall used that plan. `LastLinkQuery` also counts
the other holders of the link lock as removals, which is right for a commit and wrong for a recall.

**Fix.**

- Before a recall, `Transaction::make_validated_plan` sends a `ValidateRequest` to each shard with a fact, and plans again until all match, up to 4 times. Like a read, the request waits for prepared writers.
- A plan for a recall uses the real link count, and a conflict with another transaction precedes a barrier.
- A delegated rename recalls only grants before its batch has validated it. Its waits of 75 ms for an explicit lock added up to a break.
- The explicit locks of two inodes on one shard are awaited together.

A call that conflicted when it began to wait still breaks the lock if its facts change during that lease.

**Tests.** `ValidatedRecallTest` in the simulator.

`CommitCrashTest` at `txn.unstage_proposed` then never reached its four crashes, although the renames went on. Only a new authority unstages there, and the test relied on a second change of leader
over 1 s after each crash. It now crashes a server after 5 s without one.

**Cost.** A mutation on several shards that needs a recall takes one more round trip between servers, or two after a wrong guess. The protocol has one more request.
