# Bystanders in a wide revoke storm

The [work queue](work-queue.md) has since replaced the timers of both queues.

## Problem

`revoke-storm-wide` revokes 5 million client grants at once. A session server handled all 1,000 recalls in the iterations in which
they arrived, and bystanders had a p99 of 76 ms. Part of that figure was the generator: its bystanders share I/O threads with 5,000
sessions that are dropping their caches. The runs below have the bystanders in a second process, on cores of their own.

## Changes

Single runs with one storm in 11 to 18 s. The idle cluster's bystander p99 was 4 to 7 ms. Under the same 250,000 stats a second
without a chmod, the p99 of a bystander's three calls together was 13 to 38 ms in a second.

| Variant | Bystander p99 / longest, ms | Slowest chmod, ms | Note |
|---|---|---|---|
| Before | 62 / 180 | 559 | The two generator processes competed for real-time cores, so this row overstates the p99 |
| At most 512 revokes and 32 frames in an iteration | 35 / 622; 118 / 794 | 965; 1,096 | Iterations fell to 5 ms at most, and the longest wait got worse |
| Also, keys with at most 4 holders skip both queues | 21 / 71 | 1,151 | |

The second row was a surprise. A bystander unlinks a file that it has just read, so it needs a recall too, and that one waited behind
the whole storm. The cost of the third row is that a storm of this size takes twice as long.

## Safety

Recalls are now handled out of order with later grants and with each other. A late recall can only drop or narrow a replica. The queue
is drained before a change of term or lease epoch and before a reassertion. `models/lower_bound.pml` has the queue. Its first version
reported a violation, which came from the model's one-bit recall ids: a late acknowledgement matched a newer recall. Real ids are never
reused, and the model now says so.

A review found that time in the queue adds to the wait for a paused holder, without a bound. Slices now double as the oldest recall
ages, and have no limit after a tenth of the lease. The table predates that.

## The profile, and the limit that remains

The bystanders' generator had normal priority on cores 6 and 7, where the 16 servers' real-time loops run. `scripts/measure-overload` now gives it two other cores; the effect was not measured alone.

| Commit f78063e, idle machine | Three runs |
|---|---|
| Calm p99, ms. One run of 0.1.0 had 12.5 | 7.5; 8.5; 8.1 |
| p99 with a storm, ms | 21.8; 27.3; 24.6 |
| Ratio; the target is 3 | 2.9; **3.2**; 3.0 |
| Slowest chmod, ms | 673; 876; 857 |

In the 3 s after a storm, the profile of three servers is flat: context switches 13%, wakeups 7%, and then `grant_to_client` 1.8%, `ClientLeases::revoke` 1.1% and `release_oldest_revoke` 1.0%, among TCP and TLS.
The generator of the holders is saturated too: its stat p99 is 312 ms even without a storm. Each server revokes 312,000 grants, and a recall stops waiting in the work queue after 150 ms. The bystanders' longest call was 226 ms,
which probably is that remainder; it was not traced.

Extending the 150 ms to 500 ms failed. The p99 of the storm's 2.5 s rose from 27 to 145 ms, and 498 admission windows opened instead of none (one run each). Not tried: charging the acknowledgements to the work queue, and one
revoke of all a session's grants.

On a day when the host took 0.1 to 0.2 cores, unchanged servers (10085fa) had a calm p99 of 4.4 ms, and 6.0 and 6.5 ms with a storm: **1.4 and 1.5 times**. The calm run and the first storm had the holders' generator off the last core.
In a trace of three servers, the loops were saturated for 0.3 s, with a median iteration of 0.1 ms and a longest of 10 ms. The p99.9 was 16 and 92 ms, so a slower host probably moves the same stalls into the p99.

## Constants of grants and revokes

A key cools for 500 ms after a write within 250 ms of one that needed a recall, and after any write of `link`. It also cools while a writer of more keys, such as an unlink,
may still wait for one of its others.

The authority recalls a bound before any write that would falsify it. If the second step does not come within 2 L, the
server's next read requests a new grant.

- **directories** at the first read, because every path beneath them needs them;
- **files** at the first read while such reads are rare, and otherwise when they are read again soon. A stat by path
  requests no grant on a file whose name was not granted;
- **absent names** only when they are read again soon, because a first lookup usually precedes a create. For 5 s after an
  unlink, that holds for all names of its directory on that shard, because a lookup may precede the next unlink.

"Rare" is up to 500 keys a second, and "soon" is while the key is among the 8,192 recent reads that the shard remembers.
In a nearly full table each new key costs an eviction: with over 49,152 keys, a shard admits only files and absent names
that are read again, 200 a second. Above 65,536 it recalls the oldest keys with few holders.

A server renews its leases every L/10, or L/5 in a cluster of over 32 servers. To save renewals, it drops a shard's cached
values when none was used for 2 L, unless a client has a grant on one and the server has leases from at most 256 shards.

| Limit | Default | At the limit |
|---|---|---|
| Revokes per iteration of the event loop | About 1,000, and the rest of that recall | Further recalls of keys with over 4 holders wait in the work queue. The limit doubles as they age, and ends at L / 10. |
| Revoke frames per flush | 32, round robin over keys | The rest follow in later flushes. |
