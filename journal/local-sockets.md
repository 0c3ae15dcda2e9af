# 100,000 files/s within the limits on one machine

## Problem

The main job had to hold its limits at 100,000 files/s on one machine, and to saturate at 160,000. It held them at 50,000, and its saturated rate seemed to have fallen from 117,700 to 97,800 since 0.4.1.

## Method

16 servers and the generator on 32 virtual cores that ran nothing else, with 500,000 preloaded files and a new cluster for each run of 5 s. One build had a switch for each variant. Latency is that of 100,000 offered files/s after a
warm-up of 2 s, and saturation that of 220,000 without one. `;` separates runs. Runs from which the host took over a core are left out: they reached 35,000 to 58,000. **Equal runs differ by 10% at saturation**, so a smaller gain is not shown. No run had a violation.

The fall did not recur. The code that had given 97,800 in one run gave 114,000 and 117,000 in the first row below. So neither the larger inode row nor the link group's lock was measured by itself.

## What each change gains

Each row adds one change to the last chosen row.

| Change | create p50 / p99, ms | Saturated, thousands of files/s | |
|---|---|---|---|
| Before | 6.5 / 12.0; 7.8 / 13.8 | 114; 117 | |
| [Neutral renames](count-neutral-renames.md), and [no convoy](bug-chmod-convoy-on-home-shard.md) | 7.9 / 13.4 | 112 | Chosen for separate machines. No gain here |
| [Rounds charged by frames](weighted-rounds.md) | 8.2 / 14.5 | 91 | Replaced |
| That, and one `recv` without the retained byte | 7.7 / 14.6 | 102; 101 | No gain |
| That, and Unix sockets | 5.1 / 9.7; 5.6 / 17.2 | 103; 116 | |
| **Unix sockets**, with whole rounds | 6.1 / 22 | 120 | Chosen |
| **Rounds charged by messages, and no delegation beside a chmod** | 5.1 / 9.5; 5.1 / 10.0; 5.2 / 9.0 | 117; 125; 119 | Chosen. The p99 of directory statistics fell from 29 to 6 to 8 ms |
| **A new optimization profile** | 4.5 / 7.5; 4.8 / 7.8; 4.9 / 9.3 | 129; 129; 141 | Chosen. All limits hold in three of three |
| Rounds longer by two thirds of an iteration | 4.9 / 8.1; 4.8 / 8.0 | 130; 143 | 11% fewer frames between servers, and no clear gain |
| Twice that, and larger budgets of the work queue | 5.2 / 8.5; 5.5 / 17 | 133; 146 | 30% fewer frames, for longer calls |
| The longer rounds, a fixed core for each loop, and TLS buffers that are kept | 4.9 / 8.2 | 150 | One run. Two clusters would share those cores, and a buffer is 17 KB |
| The longer rounds, and 12 I/O threads in the generator instead of 8 | 5.6 / 11.4 | 143; 143 | Changes the measurement |
| A quota on the root | | 129; 137; 129 | Costs nothing measurable |

An earlier study had found no gain from a new profile, when 8.9% of the counts mismatched. After the content store it gains about 10%. `hot-directory-publish` completed 281,000 of 350,000 offered files/s in one run with it, at 92 µs a file.

## Unix sockets

[They were rejected once](one-machine-capacity.md#what-did-not-help), because separate machines gain nothing. They do little for saturation either, where frames are large. But they shorten each iteration of a loop at a lower rate, and a create waits for about ten iterations.

| Choice | Reason |
|---|---|
| An abstract name from the TCP address, beside the TCP port | No address changes in the membership or in `client.toml`, and no file remains after a crash. The name has the scope of loopback: one network namespace |
| A setting, which only a new local cluster has | The traffic bypasses firewalls and `tc`. Most tests keep TCP, which real clusters use |
| The client checks the listener's uid | Any user can bind the name of a port that has none, such as a tunnel's, and could stall its clients. TLS already prevents more |
| Not shared memory | It would remove a projected fifth of the loops' time, for a second transport that only one machine uses |

## Why 160,000 was not reached

At saturation the loops take 13.4 to 14.3 of the 14.9 cores that their real-time budget allows, and the generator's I/O threads 6.5 to 6.8 of 7.4. So both must become a fifth cheaper. Readers overtake writers, and complete all their
440,000 stats/s, which is 3.3 for each file instead of 2. With 170,000 offered and the longer rounds, one run completed 148,000.

The loops' profile is flat. In a build with `-O1` beside other load, the kernel had 27% and OpenSSL 14%, and no function of Fieldlock over 1.1%. The checkpoints take 2.4 to 3.3 other cores, so tables that only the leader builds would
not raise this rate, and were not built. On separate machines their thread was 59% busy at 213,000 files/s, and a backlog starts up to three more.

An idle serial create takes 1.04 to 1.20 ms, against a target of 0.9. The disk's share is about 0.44 ms, and no variant changed the rest.

## Against 0.4.1

Alternating runs of 012c45f1 and 03125e6f, by the same method. The latter has the committed profile, which was recorded on a heavily loaded machine.

| | 0.4.1 | 03125e6f |
|---|---|---|
| create p50 / p99 at 100,000 files/s, ms | 6.6 / 11.7; 7.4 / 12.5; 7.2 / 19.4 | 4.7 / 7.5; 5.2 / 9.2; **5.4 / 15.9** |
| Runs within all limits | 0 of 3 | 2 of 3 |
| Directory stat p99 then, ms | 25; 29; 27 | 5; 7; 8 |
| Saturated, thousands of files/s | 125; 117; 107 | 124; 129; 124 |
| Idle serial create, ms | 1.13; 1.26; 1.26 | 1.00; 1.14; 1.29 |

The host took 0.2 cores in the run that missed, and in one that held. Saturation is below that of the profile from an idle machine, so the profile may be worth recording again.
