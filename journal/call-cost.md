# The CPU work of a call

## Problem

At saturation on one 32-core machine, all 16 event loops and all 6 I/O threads of the generator were full. The fixes of
faults after ef3157b had also cost about a tenth. Two alternating pairs of
`RUNS=1 PRELOAD=500000 scripts/measure-headline hot-directory:120000:7`, with `perf record` for 3 s of each run:

| Commit | Files/s | CPU for each file, µs |
|---|---|---|
| ef3157b | 85,100; 86,100 | 307; 289 |
| 7c020b8, with the fixes | 74,800; 78,700 | 325; 314 |

A third pair had 9,800 and 21,500 while the host took most cores. The loss was not bisected.

Of the machine's time on 7c020b8, the loops used 32% in user space and 14% in the kernel, the I/O threads 13% and 4%, and
checkpoints 5%. Only `memmove` and the kernel's wake-up had over 1% each among the functions of the servers. The top entries of the I/O threads were the first
accesses to a suspended call: its exchange and its four coroutine frames.

## Method

The virtual machine has no instruction counter, and it was oversubscribed four times. `fieldlock-call-cost` therefore runs one `Node`
and one `SessionCore` on one thread, with 64 calls in flight and a simulated disk. Its allocations and instructions repeat exactly.

    cmake --build --preset release --target fieldlock-call-cost
    build/release/bin/fieldlock-call-cost

Instructions come from callgrind, with `--zero-before` and `--dump-after` on `measure_operation`: the inclusive counts of
`run_server`, and of `run_client` and `start_calls`. Valgrind was given a copy without debug information. All builds below have `-O2`,
jemalloc and stem hashing, and neither [link-time nor profile-guided optimization](compiler-optimization.md).

## What each change gained

Instructions for each call, library / server. The rename stays on one shard, and the stat misses both caches.

| Cumulative | create | set_size | rename | stat |
|---|---|---|---|---|
| Before | 8,900 / 38,400 | 9,000 / 36,200 | 10,300 / 60,000 | 10,200 / 33,700 |
| Frames and copies (ca9ec98 to 97a2fb4) | 7,100 / 36,800 | 7,300 / 34,200 | 8,400 / 57,700 | 8,000 / 24,700 |
| Codec, names and parts (1c2db1e, 9df21e9) | 7,200 / 31,900 | 7,100 / 30,300 | 8,400 / 47,600 | 8,000 / 21,900 |
| Time before, ns; the best of 12 alternating runs | 776 / 4,148 | 802 / 3,707 | 888 / 6,163 | 828 / 3,594 |
| Time after | 582 / 3,626 | 602 / 3,271 | 700 / 5,499 | 632 / 2,382 |
| Allocations before | 8.4 / 18.7 | 7.4 / 16.6 | 11.4 / 28.7 | 6.2 / 21.2 |
| Allocations after | 6.4 / 16.6 | 5.4 / 14.5 | 8.4 / 25.6 | 4.2 / 14.2 |

The changes within a row were not measured apart, and none was measured alone on a cluster.

- **Frames.** A spawned task had a second frame that only owned it. A walk on cached grants, a directory's search check
  and a read that needs no wait now have none.
- **Copies.** A stat moved its value through seven frames of the session server, and the library copied each result into the
  cold frame of its call. The server now fills one value in place, and the call reads the decoded message.
- **Cached values.** A stat looked up four groups of the directory to read one, and each lookup relinked the value in
  the eviction order and changed an atomic count. A value in the newest quarter now stays where it is.
- **Names and parts.** An authority remembers its last two name hashes and its last decoded part. Both are found by their bytes,
  so nothing invalidates them. Passing a resolved name through queries and steps was the alternative, but those are stored types.
- **`std::ranges::copy`** of libstdc++ 12 did not become `memcpy` for strings. It was half of `RowLog::append`.
- **The generator** got the server's allocator settings. Refills and flushes of thread caches had been 4% of its I/O threads; the gain was not measured.

## Wrong guesses, and what was left

| Idea | Result |
|---|---|
| A create makes about 40 allocations | 19 in the server |
| Varints by word instead of by byte | Kept, for their lack of branches, but no gain was shown: encoding still takes 2,000 instructions of a create, because numbers of two or three bytes pay the full price. A path for two bytes is the next step |
| The string in `Selection` slows cached stats | Through the shared library, the best batch took 66 ns by handle and 137 by path on ef3157b, and 66 and 116 with that string and stems. The clock is a fifth of both |
| One record for a call | Not built. The session server's two records and the authority's two are on different loops, and each container takes under 1% of the instructions |
| Checkpoints | Unchanged, apart from the codec. They take about 1.9 µs for each file and copy, with no function above an eighth of that |

## Pools of frames and rows

3a7dc4b gives coroutine frames a free list for each thread and size class, and 75160c4 reverts it. Both sides below are release builds with the same optimizer profile. Each cell
is library / server; times are the best of 12 alternating runs on a loaded machine.

| | create | set_size | rename | stat |
|---|---|---|---|---|
| Instructions, jemalloc | 6,534 / 27,149 | 6,817 / 25,755 | 7,798 / 41,826 | 7,214 / 20,303 |
| With the pool | 5,606 / 26,897 | 5,959 / 25,478 | 6,931 / 41,563 | 6,279 / 18,783 |
| ns, jemalloc | 474 / 2,905 | 503 / 2,223 | 577 / 4,058 | 547 / 1,651 |
| With the pool | 376 / 2,728 | 406 / 2,142 | 487 / 3,942 | 446 / 1,478 |
| Allocations, jemalloc | 5.5 / 17.6 | 5.5 / 15.5 | 6.5 / 27.5 | 4.3 / 13.2 |
| With the pool | 1.5 / 12.5 | 1.5 / 10.5 | 2.5 / 22.5 | 1.3 / 10.3 |

The pool saves a fifth of the library's time here. Over the calls of a published file that is 1.1 µs, or a projected 0.4% of the machine's 267 µs.
It was reverted because a shippable one needs a bound and a release at thread exit, which is what jemalloc's thread cache is, and it hides a frame's
use after its destruction from AddressSanitizer. A pool of rows was not built: all allocation together takes 5.5 µs of a file, as the next table shows.

## Where a file's CPU time goes

`perf record -a -g` for 3 s of `hot-directory --rate 100000 --preload 1000000` on 3c8c552, with 16 servers on one machine. Samples are grouped by their innermost
function. The window held the servers' checkpoints, and the whole run took 267 µs for each file.

| µs for each file | Kernel | OpenSSL | Allocator | The rest |
|---|---|---|---|---|
| The servers' event loops | 64 | 20 | 4.2 | 63 |
| The library's I/O threads, with the generator's checks | 28 | 6 | 1.3 | 21 |

Checkpoints took 37 µs, the generator's other threads 13 and journals 10. `send` alone is 31% of the loops and 37% of the I/O threads. No function of
Fieldlock has over 1.5% of the loops. So frames cost more than all protocol logic, and their count is the next limit.

- **Sparse result frames** (042bab5, reverted by 0b6a035) waited up to three intervals if they held under a sixth of their session's calls. The gain at saturation was
  below the noise; the figures were not kept.
- **Prefetching** (aead263) starts an authority's requests in batches of up to 24, whose cache misses overlap. Three alternating runs of
  `PRELOAD=100000 IO_THREADS=4 scripts/measure-loops 3:1` on 5aa5aa2, beside other work, gave 514,138, 533,826 and 477,118 creates/s. With the prefetcher's call
  disabled they gave 484,543, 488,898 and 459,056, so it gains 4% to 9%.
  The same commit answers simple reads without a task, and queues results instead of suspending a frame until their commit. Those two, and the library's prefetch of
  a result's frames (cf40d13), were not measured alone.

## The distance to the limit

[docs/design/roofline.md](../docs/design/roofline.md#one-call) estimates 2,600 cycles for the server's logic of a create, against 9,400 measured
with warm caches, or 6,700 with the profile; 3c8c552 took 7,600 on a loaded machine. The rest is generality: a plan with sorted locks, steps as variants, rows that are encoded before they are
buffered, and messages that are variants of all requests. A special path for local creates could remove perhaps half, but would state
the rules of a create twice.

It would also gain little. All calls of a published file take about 12 µs in this benchmark, and the machine spends about 200 µs on a file at
saturation. Followers, TCP and TLS explain only a part. The same functions are several times slower in a real loop, which runs a few calls between
system calls and finds code and data out of its caches. That is inferred, since no counter of misses exists here; it
fits the gain of the compiler's optimizations. The next steps are larger batches for each iteration,
and a smaller `InodeValue`. OpenSSL 3.0 also looks up parameters by name for each record, in about 1% of the machine's time.

## Saturation with a large directory

On afeef1d, `hot-directory:150000:8` on one machine completed 79,900 to 83,400 files/s with 2 million preloaded files, and 101,000 to 113,600 with
100,000 files and random temporary names. The work on speed had used small preloads, and so missed this. [The cause](one-machine-capacity.md#rows) was the row cache.

## A check for a regression at 50,000 files/s

The long tails of afeef1d at 70,000 files/s suggested a regression on one machine. `scripts/measure-headline hot-directory:50000:20` then ran
alternately. The host was disturbed, so no run held the limits and the comparison is weak. It shows no regression.

| Build | create p99, ms | Job p99, ms | Cores taken by the host |
|---|---|---|---|
| ef3157b | 146, 32, 167 | 199, 85, 214 | 2.7, 3.2, 1.7 |
| afeef1d | 34, 18, 45 | 76, 42, 93 | 4.2, 2.3, 5.1 |

## What a call still repeats

By reading the code at 97f29b8:

- A create hashes its name three times on the servers: for routing, in the authority's prefetcher, and once for its plan.
- It looks up its entry and its part twice each, in the query and in the step. The part is decoded once.
- A call has two records at the session server and two at the authority. Neither frames nor rows have a pool.

One profile of `hot-directory --rate 70000 --preload 300000`, with `perf record -a -g` for 3 s, shows why these were left. `send` is 37% of the servers' loops and 34% of the
library's I/O threads, `recv` 9% and 8%, and OpenSSL about 11% of both. All plans together are 3.7% of the loops, and `operator new` 0.7%. The largest function of Fieldlock
is the checkpoints' `for_each_net_change`, with 2% of the busy samples. A rename across shards takes 11 µs and 78 allocations in `fieldlock-call-cost`, against 4 µs and 28 on one shard.
