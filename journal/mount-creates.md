# The main job through mounts

One mount of 0.1.0 published 178 files/s into a hot directory, however many processes it had, and the job had never run on many mounts.
The targets were 250 files/s on one mount and 50,000 on 2,000. [mount-creates.md](../docs/design/mount-creates.md) has the design.
The first measurements of these commits were lost. All figures below were taken afterwards.

## One mount: the directory's lock

The kernel holds a directory's lock from a new name's lookup until the reply to its create or rename. So every call under that lock is serial.

| Commit | What left the lock |
|---|---|
| e31a6af | The lookups of a new name, and of a rename's source and target |
| 6287537 | Reading the caller's gids from `/proc` |
| aef4e66 | A create's commit, for which the `open` waits in its next request |

Temporary switches turned each off. These are files/s of 20 writers at saturation, without the other actors, on 3 local servers. The runs took 5 s and
alternated, at a load average of 25 to 31 on 32 cores.

| Build | Files/s | Gain of the change, by medians |
|---|---|---|
| All three | 547, 567, 519 | |
| Gids read under the lock | 478, 348, 449 | 1.2 times |
| A create's commit under the lock | 293, 328, 304 | 1.8 times |
| That commit and all lookups under the lock | 163, 183, 141 | 1.9 times, from this row to the previous |

What remains under the lock is a rename's commit, in every second job. The kernel sends no request after a rename, so there is none in which the call
could wait, and replying early would break P1. c53a700 delays the first poll of a new file's write lock; it was not measured alone.

With the whole workload on 16 local servers and 250 files/s offered, every job completed in three runs of 60 s on 30aff5a. Their random arrivals came to 248, 244 and 247 files/s,
so the reported runs offer 300. Single runs of 6 s on d138eb5, after a preload of 20,000 files, published 458 files/s of 500 offered, and 357 of 1,000.

### A wrong guess: notifications

aef4e66 assumed that an early `IN_CREATE` is harmless if the watcher's next lookup or listing waits for the commit. But the create can fail, most often
because the name exists. The kernel has opened the file by then, and closes it again. So a failed `O_EXCL` open, and an ordinary open of another mount's file,
each sent `IN_CREATE`, `IN_OPEN` and `IN_CLOSE_WRITE`. A pipeline that starts on the last of these would read an unfinished file.

FUSE cannot suppress the events, and reverting would cost the 1.8 times. But adding a watch checks the permissions, and the caller's stack shows why.
So since 30aff5a the mount no longer defers creates in a directory that has had an `inotify` watch, or anywhere after a `fanotify` mark.

## CPU time of a job

A job at depth 6 is about 35 requests of the kernel: 14 lookups, 17 getattrs, a create, a write, a flush, a release and half a rename. Nearly all lookups and
getattrs are of ancestors, and the library's cache answers them. Only nonzero timeouts in the kernel would remove them, and those
[break P2 after a pause](mount-kernel-state.md#permissions).

At 25 files/s for each mount, on 1 to 4 cores, the mount processes took 2.0 to 2.4 ms and 52 to 61 context switches for a job. The writers' own time comes on top.

| Share of the mounts' samples | Where |
|---|---|
| 25% | Context switches |
| 17% | Writing replies, which wakes the caller |
| 13% | Reading the caller's stack, half of it the kernel's formatting of symbols |
| 19% | The library's I/O thread, including its share of the context switches |
| 7% | Creating and writing the contents |

| Experiment, 20 mounts on 4 cores | ms for a job | Context switches | Decision |
|---|---|---|---|
| None | 2.42, 2.43 | 56, 52 | |
| Never add a reader for a backlog | 2.27, 2.43 | 52, 51 | Within the noise |
| Never wake another reader before blocking | 1.89, 2.23 | 52, 47 | Only an upper bound, because one slow write would stall the mount. A lazy hand-over was not built |

With 8 cores the readers poll, and the same 20 mounts took 3.08 ms in one run on a busy machine. So polling suits one mount on a machine, and the large runs use machines of 4 cores.
Locally a mount had 11 to 14 threads and 4 to 5 MB of anonymous memory, so neither was reduced.

## 2,000 mounts

Commit 0f8683e, 16 servers of 8 cores, and 100 machines of 4 cores with 20 mounts and 400 writers each. The least round trip was 3 ms. 50,000 files/s were offered for 60 s.

| Run | Files/s in the window | Create p50 / p99, ms | Job p99, ms | Readers' stat p50 / p99, ms | Busiest server thread |
|---|---|---|---|---|---|
| 1 | 49,376 | 61 / 10,268 | 10,670 | 18 / 46 | 40% |
| 2, the server with the most mutations killed at 20 s | 49,432 | 71 / 4,765 | 5,302 | 19 / 49 | 41% |
| 3 | 49,347 | 71 / 8,993 | 9,462 | 20 / 47 | 42% |

Every group completed 99% of its jobs, no writer's job failed in the window, and there was no violation. Only the summaries and the logs were kept, so the exact shares
are unknown. In the seconds after the crash, 31,838, 32,546, 46,526, 63,036 and 61,548 files were published.

The median machine's job p50 was 118 to 139 ms. The p99 and the shortfall come from two to four machines in each run that could not sustain their 500 files/s.
The two slowest, at 280 to 320 files/s in every run, were the only ones with Linux 6.18 instead of 7.3. Either their hosts were slower, or that kernel's stacks lack a
frame that `call_site.cc` expects, which costs the saved calls. That was not determined. One sampled machine had 23 threads and 20 MB resident for each mount at the end of a window.

## Polls in the count of calls

`AFileTakesTwoCallsAndItsRenameTwoMore` failed once under ThreadSanitizer, with 5 calls as the least of 20 samples. With 40 copies at once, a file took up to
300 ms and 37 calls, about one for each 5 ms, which is the shortest interval of the write lock's polls. The test now takes up to 400 samples. That is weaker against
a fault that adds a call only sometimes. A counter without the polls would need one sample, and is not built.

That diagnosis was wrong: a new file's lock is polled every 50 ms. With the polls counted and subtracted, single runs still had 3 to 30 calls in place of 2. They were the passes that
delete contents, which the tests' retention of 2 s starts every 200 ms. The test now has a retention of an hour, and checks each of 20 runs exactly. Two other sources of
calls were removed from the product: a stack is read again once its thread sleeps, and a lookup that overtakes a release request no longer refreshes the file.
