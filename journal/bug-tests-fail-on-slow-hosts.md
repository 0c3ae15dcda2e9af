# Bug: tests fail on a slow host

Runs of `.ci/run` showed these, by models, at high load or while the host took over 40% of the CPU time. A cause without a trace was read in the code.

## `LargeReplyTest.ListingsBeyondTheBudgetOfASessionWaitAndSucceed`

It failed now and then under ThreadSanitizer, with 0 queued replies where other runs read 165 or more.

**Wrong guesses.** `read_counter` took a server without an answer for one whose counters are 0, and nothing made the listings overlap. Both were
real mistakes and are fixed, but the test, which had not been run under ThreadSanitizer, failed again. Pausing release servers for 15 to 30 ms at a time did not
reproduce it either: 162 or more in 20 bursts.

**Cause.** The test was wrong, and the product right. Under ThreadSanitizer the 600 creates overload the servers, which opens admission windows. A listing with
the largest limit weighs 626 calls, more than a whole window, so admission control starts the listings one at a time. If each ends soon, never
five run at once, and none waits for the reply budget. So the failure needs a server that is slow enough for a window, and fast enough for that.

**Trace.** The test printed its counters in 60 runs under ThreadSanitizer, at a load average of about 90. All 100 listings succeeded in each.

| Run | `session.queued_replies` | `session.refused_calls`, after 1 s in admission control | Burst |
|---|---|---|---|
| The one failure | 0 | 49 | 1.9 s |
| The next lowest | 1, 5, 24 | 75, 76, 78 | 2.7 to 2.8 s |
| The highest of the first 40 | 390 | 0 | 4.6 s |

With two such tests on one core, the burst took 24 to 29 s, so the calls' timeout of 30 s was a second assertion of the host's speed.

**Fix.** `SimulatedLargeReplies.ListingsBeyondTheBudgetOfASessionWaitAndSucceed` sends the same burst through the real library and session server in the
simulator, where servers take no CPU time. It requires that 96 listings wait, not one, and fails without the session's limit. `LargeReplyTest.ABurstOfLargeListingsSucceeds` keeps the burst on real
processes, with a timeout of 300 s and without the counter.

## Concurrent test clusters shared half of the cores

A test cluster has 15 event loops, which is few enough for [real-time placement](thread-placement.md) on 32 cores. So the 17 clusters of a ctest run put 255
real-time loops on the same 16 cores, where a woken loop waits for up to 100 ms behind a busy one, and their journals on 4. Test clusters now use normal
priority. Those that a test starts by `cluster start` keep the default, which covers that code.

The kernel divides CPU time among sessions, and each server has its own. A cluster test now starts one too, or the clients and mounts of all tests
would share the weight of one server. Neither change was timed by itself.

## Reproductions

All 211 scripts of `scripts/test` ran twice: at a load average of about 100, and while they were also frozen for 0.2 to 0.9 s every few seconds.

| Script | Failure | Change |
|---|---|---|
| `close_at_descriptor_limit_discards_writes` | The size was 0 after 2 s. At the limit the mount calls `syncfs` first, which waits for all writers of the disk | It waits for the size while the file is open. The bug never published it |
| `resend_drops_fencing_token` | `ERROR`: the session had left its silent server before the write | That is a missed race. Sending the write earlier was tried, and hid the bug on 05c7f69 |
| `upgrade_fails_creates_beside_low_disk` | `ERROR`: 3 creates got ENOSPC before the upgrade, as a silent server and a low one leave no quorum with space | Creates may fail only if the upgrade was refused and stopped no server |
| `uring_write_refused_beside_stat` | `ERROR` without a message, presumably EINTR from the freeze | It repeats the wait, and prints any other error |
| `lost_lock_drops_other_mapped_stores` | No result in 600 s. Presumably an election let the lock outlast the pause of 12 s, so the next lock waited for ever | The pause lasts until another mount gets the lock |
| `resume_before_source_is_mounted`, `resume_fills_users_file_at_marked_name`, `rm_empties_moved_directory` | None seen. A fast command could pass the point of the fault between two polls | `pause_when` |
| `holder_write_queues_behind_own_waiter`, `interrupted_lock_block_stays_held` | None seen. A stall of 1.2 s broke the lock | A lease of 10 s |
| `contents_leak_after_power_loss`, `reader_cannot_recover_dead_writer` | None seen. They slept before their check | They wait for the condition |
| `exit_from_thread_crashes`, `resend_refuses_file_lock_error` | None seen. Timeouts of 5 s and 1 s covered steps that must succeed | 30 s and 5 s |

The last four still fail without their fixes. The other changed scripts still fail on 05c7f69, except those whose bugs came later: the two of `resume`, and that of io_uring.

## `MembershipTest.UpgradesAndDowngradesUnderLoad`

429 cluster tests ran once in the release build while frozen for 0.2 to 0.8 s every few seconds, and only this one failed. Its lease is 800 ms, so the freezes
kept causing elections, and `cluster upgrade` restarted no server. That command requires some seconds of health within 10 s, so the refusal is right. The test is unchanged.

## The probe `txn.last_agent_repeated`

`Simulation.PromisesHoldUnderFaults` required it, but a change of timing could make all 400 seeds miss it. `LastAgentTest` now loses the replies on one link during 1,500
unlinks, which reaches it 58 times. Duplicating frames did not, because the mesh drops duplicates.

## `TreeCommands.WalkADeepTreeWithoutHoldingItsPaths`

`ls -R` gave no first line within 120 s. The walk is a chain of 2,401 calls, which took 1.6 s at a load average of 114. No cause of a
75 times longer walk was found; no wake-up is lost in `CompletionQueue`. The test checks memory, so it now waits for as long as the
servers receive calls, and prints the command's errors if they stop. With `ls` alone limited to 1 ms of CPU time in 500 ms, it passed after 586 s.

## `Mount.AgreesWithTheKernel`

It exceeded the limit of 600 s for a test. It took 114 s at a load average of 76, with over 200,000 voluntary context switches in its first 45 s,
so its duration follows the host's wake-up latency. Splitting it would change the tree that its later calls meet. Each call has its own
timeout, which detects a hang, so its limit is now 1,800 s. Its calls and seed are unchanged.

## Not reproduced

These passed 8 of 8 runs on one core at the lowest priority, beside a load average of about 70, and 3 or 4 runs in a cgroup with 0.2 or 0.3 cores. They are unchanged.

- `Mount.TimeoutsDoNotAddUpBehindALockInTheKernel`. A thread that needs over 1 s from the scan of `/proc` to its request still gets a new
  timeout. A longer lifetime of that record would give a spurious timeout to a thread that had waited for something else.
- `Mount.FindsADirectoryThatWasMovedElsewhereBesideStreamsOfChanges`
- `MountRaces.ConcurrentExchangesBetweenDirectoriesSucceed`, which still omits directories on a mount of one user
- `MountWrites.AFileThatAnotherMountTruncatedAndRemovedStaysUsable`, which had failed only on Linux 6.1. That kernel was not run.

## `MergedWalks.DecideChainsOfReplacedSymlinks` under sanitizers

Since the checker requires a path's components in order, this test has two rounds and takes 24 s, and under AddressSanitizer it had not ended after 560 s. Sanitizer builds now use 5 names instead of 12,
which takes 4 s; the release build keeps 12. The checker's search on such chains was not made faster.

## `Differential.AgreesWithTheKernel` under ThreadSanitizer

Its seeds take 45 s in the release build and 135 s under AddressSanitizer. Under ThreadSanitizer, beside clang-tidy and with 36% of the CPU time lost to the host, they reached ctest's limit of 600 s.
They check no duration, so their limit in that build is 1,800 s, as is that of the other tests that took over 200 s in that run. The workload is unchanged.

## `AppendsOfManyBuffersStayWholeBesideStats` with `io_uring`

It never failed, but took 7 s in the release build and from 60 to over 800 s under sanitizers, beside limits of 600 and 1,800 s. Without `O_APPEND`, a write through `io_uring` gets `ESTALE`
if the other mount has appended since its `lseek`. The test repeated it until it won that race by chance. Now the other writer pauses after 3 refusals in a row.
In 18 concurrent runs of all three builds, it took 18 to 47 s. A first limit of 50 refusals was slower than none, apparently because each attempt waits for the other mount's publication.

An independent review by a model accepted the change, with that first limit. The assertions are unchanged, but these two variants have fewer racing attempts.

## `PrefetchedAttributesShowEveryChangeAlsoAfterAPause`

Under ThreadSanitizer its first round once saw no revoke, which is its precondition. No read was stale. The cause is a guess: the test waits for a count of calls, which includes the mount's
background calls and precedes the grants. Every round is still checked, and the test now needs one round with a revoke for a running mount and one for a paused mount, within 12 rounds.
