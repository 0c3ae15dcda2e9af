# Mounts on separate machines

## Questions

The target is 100,000 files/s from 2,000 mounts, or 50 on each. One machine cannot say whether that is reached, because its 32 cores hold servers, store and mounts at once, and it has no round trip.

1. With real round trips, does a mount under `fieldlock run` publish 50 files/s within the limits, and what does a file cost in the mount, the servers and the store? 320 mounts answer that, and compare
   with the 14 files/s of [the earlier run](where-the-time-goes.md).
2. Only if they do: do 16 servers and one S3 service carry 2,000 such mounts, and what limits them first? That needs the full size.

## 320 mounts

Release build of 88e0e381, with the optimization profile of 0.4.1. 16 servers, 16 machines with 20 mounts each, and 4 for MinIO, each a virtual machine with 8 cores whose traffic passes through a tunnel.
The hosts took up to 3.8 of a machine's cores, and the network tail was 31 ms. Each row is **one run**.

| Run | Result |
|---|---|
| `--aliases --rate 16000 --duration 15`, 4 MinIO servers as one service | One machine's log shows its 1,000 files/s, with a job p50 of 340 to 590 ms and a p99 near 1 s. **The read-back never ended**, and was stopped after 140 s |
| The same for 6 s, with one MinIO server | 14,663 files/s, or 46 on each mount. Job p50 287 ms, p99 2.8 s. All 124,373 files were read back on another machine |
| The library's `hot-directory`, 400,000 offered for 12 s | 213,437 files/s. The earlier run had 102,000, and its collapse is gone. The busiest server thread was 75% busy |

1. **The rate is there, but not the latency.** The limit is 300 ms. The best machines had a p50 of 125 ms and a p99 of 350 ms, and the worst a p50 of 1.8 s.
2. **The mounts' processors are the limit**, while the servers were 25% to 30% busy. A file cost 3,935 µs in its mount. On one machine the mounts' threads ran for 18 s and waited 104 s for a core, in 4 s. The FUSE threads took 51% of
   that machine, much of it polling the device, which pays only where a core is free.
3. **Reading back overloaded the distributed MinIO.** 6,400 readers asked for the same few packs at once. One of its servers had 13,300 connections and 15 GB, and answered 429 or nothing at 40% of its processors. A single server did not.

The first question was thus answered with no, so the full size was not run on this build. The runs took 42 core-hours.

## 2,000 mounts

A lightly used mount no longer polls, the S3 client backs off, and the read-back is shuffled. One machine puts a file at 3.4 ms on the mount's side, so a machine with 20 mounts should have room for 1,000 files/s.
The second question remains, and needs 100 such machines: do the servers and the store carry 100,000 files/s, what limits them first, and do the other mounts' calls succeed while a server is killed,
another is slow and 1% of the mounts are paused? 24 MinIO machines are the fewest that are projected to finish the read-back in 90 s.

Release build of eb2d30f2, still with the profile of 0.4.1: 16 servers, 100 machines with 20 mounts each, and 24 for MinIO. **The hosts were overloaded.** A bare TCP echo at the job's call rate had a median of 15 to 19 ms and a p99 of
255 to 338 ms, where the limits allow for 25. Most servers lost between a third and twice as much processor time as they used. Each row is **one run**. Neither wrote a report, so the rates are the sums of the generators' logs.

| Run | Result |
|---|---|
| `--aliases --rate 100000 --duration 12`, 2 million preloaded files | **43,000 files/s** (39,400 to 47,700 in each second), without a failed call or a violation in the window. **The read-back never ended**, and was stopped after 3 minutes, so neither contents nor totals were verified |
| `--rate 35000 --duration 22`; at second 4 a server is killed and stays down, another runs a tenth of the time, and 20 mounts are paused for 5 s | 35,500 files/s before the faults. No failed call or violation in the window, but **the rate fell to between 200 and 8,000 files/s from second 13, and did not recover.** No read-back was attempted |

1. **No thread was saturated.** The servers were about half idle, and a mount's machine 59%. The 40,000 processes each waited about 0.9 s for a job. In the servers a commit took 30 ms, a stat 40, a create 95, a rename 120 and a write 190,
   while a sync took 1 to 6. So on such hosts the count of sequential hops sets the rate, and this run cannot say what the servers carry on quiet ones.
2. **Sessions were uneven:** from 0 to 306 on a server.
3. **The read-back collapsed again**, despite the back-off. Each machine received 20 KB/s, while each MinIO server sent 90 to 140 MB/s to its peers and requests timed out. The projection of 20,000 files/s had assumed packs of 330 KB;
   a tenth of the stored files had over 2 MB.
4. **The collapse under faults is the most important find**, because no smaller run had shown it.

The runs took 170 core-hours.
