# Where the time goes

## Question for separate machines

On one machine, servers, generators and the store share 32 cores and have no round trip, so a run there cannot say what the main job waits for at its
full size. The question is: with 16 servers of 8 cores, 2,000 writer sessions and 2 million files, how do the machines divide their time, and who finishes last?
The same machines also run a sixth of the mounts, with one S3 server, to see whether files that one machine writes are read back on another, and what a mount waits for.

## Method

Release build of 056af196, whose optimization profile is that of 0.4.1. 16 servers and 16 generators, each a virtual machine with 8 cores of a 2.6 GHz AMD EPYC, and one more
with MinIO. Their traffic passes through tunnels that use their own cores. **The hosts were heavily disturbed:** they took 15% to 22% of all processor time, and up to 4.7 of one
machine's 8 cores. A TCP echo at the job's call rate had a median of 8 ms and a p99 of 77 to 135 ms, where an idle round trip is 2 ms. Each figure is **one run**, so
the table shows where time goes, and is no comparison with earlier releases. No run had a violation.

```
scripts/measure-cluster --servers ... --generators ... --defaults='--sessions 2000 --tail-rate 50000' 'tail --echo 3 --rate 50000' \
    'customer --rate 50000 --duration 60' 'saturated --rate 400000 --duration 20' \
    'mounts --workload workloads/hot-directory-mounts.toml --mount-count 20 --sessions 320 --preload 500000 --rate 8000 --duration 20 --init-flag=--store=URL'
```

The job has a rate and no end, so a generator machine counts as finished when it has published a sixteenth of the stated files, by interpolation in its log of each second. Half is the 8th
machine, and 90% the 15th. The shares of time are those of `/proc/stat` over the window without its first and last second, which ends 1 to 3 s after the 90%.

## The table

| | Preload, full size | 50,000 files/s, full size | Saturated, full size | 320 mounts, S3, 8,000 files/s offered |
|---|---|---|---|---|
| Files counted | 2,000,000 | 2,900,000 | 1,500,000 | 60,000 |
| Files/s in the window | 208,000 | 50,002 | 101,818 | 4,462 |
| **Time** | **9.6 s** | **58.2 s** | **17.2 s** | **19.8 s** |
| **Limit** | 1.8 s | 58.0 s, by the arrivals | 1.3 s; 3.8 s by the arrivals | 1.7 s; 7.5 s by the arrivals |
| Half / 90% / last, s | 7.9 / 8.6 / 9.6 | 58.0 / 58.2 / 58.2 | 14.9 / 16.2 / 17.2 | 12.8 / 16.9 / 19.8 |
| Long tail | 1.0 s | Under 0.1 s | 1.0 s | 2.9 s |
| Create, p50 / p99, ms | Not measured | 34 / 88 | 6,409 / 16,240, with its queue | 4,245 / 11,140, with its queue |
| Size, or write and close | | 34 / 81 | 52 / 2,231 | 55 / 190 |
| Rename | | 40 / 96 | 63 / 2,416 | 847 / 1,577 |
| Uncached stat | | 23 / 71 | 5,771 / 18,522, with its queue | 13 / 44 |
| Directory statistics | | 103 / 253 | 350 / 1,267 | 62 / 121 |
| Whole job | | 88 / 216 | 6,845 / 16,509 | 4,765 / 11,811 |
| Servers: computing (user) | Not measured | 12% | 18% | 7% |
| Kernel: sending, and other system calls | | 22% | 23% | 21% |
| Idle with disk I/O pending | | 2% | 2% | 2% |
| Taken by the host | | 22% | 20% | 18% |
| Idle | | 42% | 38% | 52% |
| Generators: user / kernel / taken / idle | | 5 / 16 / 16 / 64% | 6 / 16 / 15 / 63% | 11 / 32 / 17 / 41% |
| Servers' mean for a create / its commit / a sync, ms | | 28.9 / 11.1 / 1.0 | 139.8 / 12.3 / 1.1 | 16.9 / 6.9 / 0.7 |
| `fieldlockd` for each file | | 470 µs | 312 µs | 3,670 µs, and 7,900 µs in the mounts |
| Why the last was last | Its host took the most in the window that followed, 3.2 cores | Random arrivals | Its host took 4.7 cores; the median host, 0.6 | Its host took 3.1 cores. The 15th lost 3.0, and the two first 0.4 and 0.2 |

**The limits.** Through the library, the processors set it. Without any cost for frames a file takes 114 µs of protocol logic, checkpoints and journals
([roofline](../docs/design/roofline.md#one-machine)), so 128 cores publish 1.1 million a second. The preload's limit charges a create as a whole file. The links allow 3.6 million. A mutation needs
three round trips of 2 ms and a job has 2.5, so a job takes at least 15 ms, and 40,000 workers allow 2.7 million. Through a mount, the kernel's directory lock sets it: a file holds
that for 1.5 mutations, or 9 ms, so 320 mounts publish 35,500 a second.

## What it shows

1. **The machines mostly wait, and not for disks.** At the customer's rate no server thread is over 45% busy, and a sync is 1 ms of a create's 29. The rest is the commit's round trip and the hop
   to the authority, each of which waits for batching rounds and for processors that the host has taken. So the remedy is fewer sequential hops, not cheaper ones. That run missed
   six limits of latency, the create's by 3 ms and the directory statistics' by a factor of two.
2. **Overload has a hard case: one thread.** The rate reached 195,000 in the third second, and fell to 40,000 in the thirteenth. One shard loop was 91% busy, and those of six of the seven other hot servers 38% to 44%.
   That server gathers the directory's statistics. It ordered 183,000 transactions against their 1,000, delayed 471,000 plans against 3,400, and delegated 27,000 renames against 140. Its host took only
   0.5 cores, so this is more work, not a slower machine. Whether its queue caused that work or followed from it is not known, nor whether 0.4.1 does the same. It is the first thing to profile.
3. **A mount publishes 14 files/s, an eighth of its limit**, while the servers are half idle. That is 72 ms for each file, of which the servers' means for the create and half a rename explain 35.
   A rename takes 847 ms at the client and 37 ms at the server, so the time is a queue within the node, as the directory lock would cause. The customer needs 25 files/s.
4. **Packs barely batch at this rate:** 24,000 packs for about 80,000 files, or 1,300 PUTs a second. Write and close still took only 55 ms.
5. **The tail is short, and belongs to slow hosts.** It is at most 15% of the time. Moving work between generators would gain little.

All 100,786 files that the mounts closed were read back on another machine, byte for byte. A run with 2,000 mounts would take 800 cores to show the same queue, so it waits for the work on the mount.

## One machine, against 0.4.1

Alternating runs of 012c45f1 and 056af196 on one machine with 32 cores, whose host became quieter throughout. Only the third pair had no stolen time. The commands were
`PRELOAD=500000 RUNS=1 scripts/measure-headline hot-directory:220000:8 hot-directory:50000:10` and `PRELOAD=100000 scripts/measure-mounts 1:600:8 16:8000:8`. The mounts of 0.4.1 used
a data directory, and the new ones a directory store.

| | 0.4.1 | 056af196 |
|---|---|---|
| Library, saturated, files/s | 74,447; 80,345; 117,720 | 54,727; 74,985; 97,791 |
| CPU for each file then, µs | 366; 334; 230 | 444; 340; 274 |
| Job p99 at 50,000 files/s, ms | 39.6; 26.0; 18.7 | 54.3; 24.5; 19.1 |
| One mount, files/s | 158; 145; 162 | 122; 165; 175 |
| 16 mounts, files/s | 1,495; 1,246; 1,273 | 1,182; 1,414; 1,459 |

The saturated rate was lower in all three pairs, by 17% in the quiet one, so it has probably regressed. The candidates are the stale optimization profile, the larger inode row, and the
link group's lock in each change of size; none has been measured by itself. The mounts did not change beyond the spread, although their contents are now synced at each close.

`STORE=s3 FAULTS=1 PRELOAD=100000 scripts/measure-mounts 16:1000:60` ran once on ca9cd8c5, with 16 servers, 16 mounts and MinIO on one machine. A server and a mount were killed, and MinIO was paused for 5 s.
All 23,922 closed files were read back through another mount, without a violation. But it published only 380 of the 1,000 offered files/s, also before the first fault. [The cause](directory-aliases.md#s3) was the count of PUTs. The 3,067 failed jobs
began with the mount's kill.
