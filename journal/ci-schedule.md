# The duration of `.ci/run`

## Problem

A run took 42 to 45 minutes on 32 cores. These figures are from the log of one incremental run, in which the host took 36% of the CPU time during the last stage.

| Stage | Duration | Where the time went |
|---|---|---|
| Release tests | 177 s | |
| Reproductions | 332 s | 11 at a time, mostly waiting. The background build had ended, and the next one had not begun |
| AddressSanitizer | 967 s | The tests filled the 34 slots for about 480 s. The last six to end took 77 to 575 s each, as a new build directory has no measured costs |
| ThreadSanitizer | 1,132 s | All servers' loops shared 16 cores, beside clang-tidy. A test of 664 s ended last but one |

## Changes

- The two sanitizer builds and the linters form one queue, which starts at once under `SCHED_IDLE`. It fills the idle cores of the release stage, so less of it
  remains for the stages that need the CPU. The linters configure their own directory for that.
- `cmake/test_schedule.cmake.in` starts long tests first, and cluster tests before unit tests.
- A campaign of the simulator starts one process for each core, but took one slot. The four now run first, one at a time.
- Test clusters use all cores; see [bug-tests-fail-on-slow-hosts.md](bug-tests-fail-on-slow-hosts.md).

More reproductions at once were not tried: their faults and timeouts suffer from load, and the queue uses their idle cores.
