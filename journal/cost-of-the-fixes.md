# What the fixes cost

## 0.3.0

Commit f2f261d6 against release 0.2.0 (05c7f69), on one virtual machine with 32 cores, in three alternating runs of each.
A figure is the median, with the worst in parentheses. Nothing was tuned, and the optimization profile is that of 0.2.0.

| Measurement | 0.2.0 | f2f261d6 |
|---|---|---|
| Main job on 16 servers, files/s with 220,000 offered for 8 s | 127,558 (122,077) | 109,475 (99,154) |
| Its job p99 in ms, at 50,000 files/s for 10 s | 18.6 (38.0) | 20.6 (51.1) |
| Runs within all limits at that rate | 2 of 3 | 2 of 3 |
| One mount, 16 processes in a directory each, files/s | 1,754 (1,452) | 1,336 (1,331) |
| The same in one shared directory | 397 (350) | 189 (169) |
| One file of 256 MiB in writes of 1 MiB, with `fsync`, MiB/s | 1,148 (1,047) | 705 (689) |

The first three rows come from `RUNS=1 scripts/measure-headline hot-directory:220000:8 hot-directory:50000:10`. For the others, a mount of 3 servers had
its data directory on the local disk. Each process created a file, wrote 4 KiB, closed it and renamed it, for 5 s, and a listing confirmed the count.

The machine's cores waited for their host for 11 to 37 s in the runs of f2f261d6, and for 3 to 23 s in those of 0.2.0, out of about 850 s of CPU time.
So part of the difference may be noise. No measurement separates the fixes from each other.

## 0.4.0

Commit ce93c27 against 0.2.0, by the same method: a job p99 of 19.0 (20.3) ms against 17.6 (22.9); 1,529 (1,459) files/s through a mount against 1,957 (1,953), and 168 (163) against 365 (350) in one directory; 721 (687) MiB/s against 1,098 (1,059).
The p99 of a directory stat has more than doubled, probably through the second round of a gather.
The completed rate with 220,000 files/s offered was not captured. The machine's CPU time for each job of those runs was 253 (267) µs, against 239 (267). The cores waited for their host for 3 to 10 s, against 1 to 4 s.

## 0.4.1

[performance.md](figures-0.2-to-0.4.md#this-release) has commit 22cc3d1 against 0.2.0. The summary of the runs at 50,000 files/s was not captured, only the line of each second.
The cores waited for their host for 2 to 4 s, against 2 to 27 s; the latter run has the worst main-job figures of 0.2.0.
