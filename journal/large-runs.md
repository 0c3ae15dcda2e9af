# Large runs of 0.2.0

## Problem

The runs with 40,000 sessions under faults, with a full cluster and with 1,000 machines had not been made since the servers got several loops and
one-round commits. Those of 0.1.0 used scripts outside the project, so nobody could repeat them. [benchmarks.md](../tools/bench/README.md#large-runs) now has the commands.

The machines are virtual, on shared hosts whose speeds can differ by a factor of 2, and their traffic passes through user-space tunnels. Latencies are in ms, and `;` separates runs.

The next three sections are of commit 61f73f4, with default settings, on one set of 16 servers of 8 cores and 24 generators of 4. They list every run. None had a violation.
The hosts took 2 to 8 of the servers' 128 cores, and up to 3.2 from one server.

## 40,000 sessions under faults

One run of `many-holders --preload 200000 --duration 50 --io-threads 2 --history --pause-at 4`, with `--config` and a 25th generator of 8 cores for the check. It has 6,000 holders beside the 40,000 writers.

| Second | Fault | Result |
|---|---|---|
| 1 to 49 | A chmod every 2 s | The first four chmods of the directory revoked 34,900, 14,010, 7,117 and 6,190 grants. Outside the faults, a chmod took 106 to 447 |
| 4 to 7 | A generator with 240 holders and 1,600 writers is paused | The chmod of second 5 took 646, the rest of their lease |
| 12.7 | The directory's authority is killed, and restarts 4 s later | The worst second had 47,526 files. The next chmod took 1,435 |
| 22 | All 16 servers lose power and their unsynced writes. They start 2.5 s later, 7 with an empty disk | No job ended for 4.9 s. **All 46,079 sessions were connected within 5.5 s** of the start, against a target of 15. The backlog was gone at second 34, and the 7 were `up` after 14 to 15 s |

The run completed 49,955 files/s and every offered job. No call failed, and the longest took 8.5 s. Recursive totals trailed by at most 0.74 s. **All 12,088,584 calls passed the checker**, with no undecided case,
at a clock uncertainty of 3.2 at the median and 16.6 at most. The check took 747 s and 18 GB. `scrub` then compared 960 replicas of 2.7 million files, and found no problem.

## 100 million files on each server

`--fill 107000000` took 227 s, and left stores of about 5 GB. Before each pair of a saturated and a paced run, `--compact` made all 16 servers compact their whole stores. In all six runs, every server's
compaction threads used at least 0.82 cores. The servers were restarted between the pairs, which ends the pause between full compactions; the longest call of those restarts took 2.9 s.
The first two empty runs of each kind preceded the full ones, and the others followed. The last two were added after the third had been disturbed.

| `--sessions 2000 --warmup 3` | Figure | Empty | Full, during a compaction |
|---|---|---|---|
| `--rate 400000 --preload 200000 --duration 8 --io-threads 2` | Files/s | 289,455; 284,435; 198,488; 271,033; 276,893 | 240,060; 252,594; 246,263 |
| | Thousands of the readers' jobs/s | 420; 427; 313; 375; 430 | 303; 338; 359 |
| `--rate 100000 --duration 20 --io-threads 1`, with a tail of 25 (measured 29 and 33) | Files/s | 100,005; 99,888; 99,964; 99,980; 99,895 | 99,899; 99,883; 100,052 |
| | create p50 | 30.3; 27.7; 37.7; 35.1; 34.3 | 29.5; 36.7; 37.0 |
| | create p99, limit 85 | 51.4; 45.1; 78.1; 67.6; 69.7 | 61.9; 73.9; 75.5 |
| | Job p99, limit 240 | 137; 122; 192; 172; 174 | 149; 178; 184 |
| | Uncached stat p99, limit 85 | 44.8; 39.3; 64.5; 70.3; 58.5 | 73.4; 65.3; 71.8 |
| | Admins' slowest operation, p99, limit 125 | 85.5; 75.5; **126.9**; 107; 113 | 105; **126.9**; 121 |
| | Runs within all limits | **4 of 5** | **2 of 3** |
| | Largest resident memory, MiB | 762 | 1,076 |

**At saturation the full cluster reaches 89% of the empty one's median, and 87% in its worst run, against a target of 85%.** The margin is within the noise: against the median of
only the first three empty runs, the figures are 87% and 84%. The readers complete 81%. In the third empty run, a host took 2.4 cores from one of the directory's servers.

- Each saturated run on the full cluster fell to 130,000 to 189,000 files in its third second, and made 249,000 or more in its last three. That dip is most of the difference. It was not profiled.
- At 100,000 files/s, latency followed the cores that the hosts took more than the size of the store. Both misses are of the admins' limit, by 1.5%, with 5.9 and 7.7 stolen cores.
- The stores fit in the servers' 32 GiB of page cache, and the main job reads only its own directory. These runs show nothing about reads from the disk.

## `many-sessions`

With `--sessions 40000 --rate 50000 --preload 200000 --warmup 3 --duration 20 --io-threads 2`. The echo's tail was 36, so the limits have the cap of 25. That makes the create's limit 85, instead of about 50 on undisturbed machines.

| Arrivals | Files/s | create p50 | create p99 | `set_size` p99 | Job p99 |
|---|---|---|---|---|---|
| Poisson | 49,975; 49,923; 50,031 | 28.8; 26.1; 23.9 | **141; 102; 90.7** | 77.6; 44.3; 40.9 | 230; 155; 139 |
| Even, between the first two | 50,021 | 26.1 | 50.9 | 49.0 | 133 |

**The target is missed in all three runs**, each time only by the create's p99. The servers' machines counted 37 TCP segments for each file, of which 11 were on Fieldlock's sockets.

### The cause

[cluster-latency.md](cluster-latency.md#what-remains) inferred that a create often waits for its session's previous job. With `arrivals = "even"` for the writers, a session gets one job
every 0.8 s and never waits, while the servers get the same calls. A `set_size` never waits for a worker in either run. The pair above shows it, and so do these single runs of 6 s on commit 5d4294d, on other machines.

| Arrivals | create p50 / p99 | `set_size` p50 / p99 | Job p50 / p99 | Mean create at the session server |
|---|---|---|---|---|
| Poisson | 21.5 / 88.1 | 20.6 / 49.8 | 55.8 / 152 | 18.7 |
| Even | 21.2 / 50.9 | 20.7 / 49.0 | 54.5 / 131 | 17.9 |

The inference holds: the wait adds 37 ms to the p99. But a call's own p99 is also near the limit of about 50. A session is busy for 7% of the time, so the p99 of its creates is
about one call plus 85% of a job. To hold the limit, a call would have to take about 14 ms instead of 21 (a projection). Of those 21, the commit takes 6.5, the client's hop 3,
and forwarding to the authority and back, with its rounds and the wait for a proposal, the other 11. Shorter rounds [lost](cluster-latency.md#what-did-not-help) on this network.
[Direct routing](direct-routing.md) would remove the forwarding, but needs 320,000 connections here, and halved the rate at saturation. No remedy was built.

## Rehearsals

| Run, once each | Commit | Result |
|---|---|---|
| 40,000 sessions, with the machines and faults above | 5d4294d | 49,960 files/s and no failed call. Sessions reconnected within 3.9 s. All 12,089,041 calls passed the checker |
| 25 million files, then 100,000 files/s during a full compaction | 5d4294d | 100,155 files/s, with a create p99 of 52 |
| `three-storms` for 60 s on 48 servers in 6 racks and 24 generators, of one core each. A generator paused for 8 s, two racks lost power in turn, and one was partitioned for 12 s. Two servers returned empty | 5d4294d | All 48 used relays. No call failed, and all 895,055 passed the checker; `scrub` was clean. Outside the paused generator, no call took 5 s, at a lease of 4 s |
| `scale-out` for 6 s on those machines, at 100,000 offered jobs/s | 5d4294d | 100,525 jobs/s, with a p99 of 1.1 s |
| `three-storms` on 128 servers on one machine: a pause, a crash, and a restart of all with one rack empty | 2cddcd5 | 72 used relays, and all 98,519 calls passed. The machine was saturated: 61% of the writers' jobs completed |
| `scale-out` for 4 s on those 128 | 2cddcd5 | No violation, at 13,000 of 20,000 offered jobs/s. A second run, beside a load average over 120, timed out in its preload |

They showed no fault of the servers or the library. **The runs on 1,000 machines and on 256 servers were not made**, for lack of machine time. The tools had these faults:

- **The report's revoked grants were wrong after a restart**: 3,026 for each chmod of 6,000 holders. A reset was detected only if that counter ended below its first value, which was 0. Any lower counter now marks one.
- **A server that exited by itself** did not fail a series, because the others kept serving.
- **On one machine, each of 128 scripts listed all sockets** with `ss`. The servers and generators had only 13 of the 30 busy cores. The listing is the likely cause, and is now omitted on a shared host; no run on a quiet machine has confirmed that.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Where a history of 6 GB is checked | On machine 0 after the series, so that the others can be released. It travels compressed to 0.8 GB | During the series, which holds all machines for 8 to 12 minutes |
| How a real power loss fits a script that runs on every machine | With `--config`, the script runs only on the generators | A script that resumes after its own machine's power loss: the barriers would need recovery |
| How to measure during a compaction | Occupy each disk until the server reports it as low. All 16 then compact their whole stores at once, which is worse than the staggered compactions of normal use | Waiting for one, whose time cannot be chosen. A command for it, which no operator needs |
