# Bug: tests fail on a slow host

Runs of `.ci/run` showed these, by models, at high load or while the host took over 40% of the CPU time. None of the original
failures was traced, so the causes below were read in the code.

## `LargeReplyTest.ListingsBeyondTheBudgetOfASessionWaitAndSucceed`

It once read 0 queued replies, where other runs read 165 or more. Two mistakes of the test can do that, and both are fixed.

- `read_counter` took a server without an answer for one whose counters are 0, and a server with a stalled loop drops status
  requests. This fits a count that is either large or 0. It now waits for a report from each running server, for all its callers.
- Nothing made the listings overlap: a descheduled test thread could send each after the previous reply. A callback on the I/O thread
  now starts them all before that thread reads a reply. It is still one burst, and each page must now have all 600 entries.

It passed 12 of 12 runs: 5 at a load average near 80, 3 on one core, and 4 in a cgroup with 0.15 cores. It was not run under ThreadSanitizer.

## `TreeCommands.WalkADeepTreeWithoutHoldingItsPaths`

`ls -R` gave no first line within 120 s. The walk is a chain of 2,401 calls, which took 1.6 s at a load average of 114. No cause of a
75 times longer walk was found; no wake-up is lost in `CompletionQueue`. The test checks memory, so it now waits for as long as the
servers receive calls, and prints the command's errors if they stop. With `ls` alone limited to 1 ms of CPU time in 500 ms, it passed after 586 s.

A suspicion that was not tested: all concurrent test clusters put real-time threads on the same cores.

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
They check no duration, so that build's limit is now 1,800 s. The workload is unchanged.
