# Operations outside the main job

## Problem

Only the operations of the hot directory had been timed. `fieldlock-time` runs every operation through the library,
`batch` and the command on eleven inputs, so that a row can be compared with its neighbors. Every run below shared the
machine with compilers and other clusters (75 to 97% busy), so only large differences count.

No operation grew by more than about a factor of two in latency from 10 to 1,000,000 entries, except listings, whose
pages are fuller. The factor comes from transactions: in a split directory, a rename or link crosses shards.

## A directory move to depth 200

It took 79 ms and reached 100 moves/s, against 4 ms and 7,400/s at depth 3 (3 servers). The plan learned one ancestor per
round trip and ran again after each, so its CPU time was quadratic in the depth.

Each coordinator now remembers up to 16,384 parents and uses them as guesses, which the prepare validates like any other
fact. On 16 servers the move takes 7.1 ms and reaches 1,000/s, against 5.0 ms at depth 3. The old code was not measured on
16 servers. A shard's first move to a destination costs as before. The client could send the ancestors of its walk
instead, which needs no warm-up, but a call by handle has no walk.

## Listing with attributes

The target is 200,000 entries/s beside 20,000 files/s. A page of 10,000 was a serial chain on one authority, and the
profile showed 6.5 µs per entry on that server's four read threads. [latency-tails.md](latency-tails.md#listing) has the
local changes that gained nothing.

| `list-during-writes --preload 400000 --duration 6`, 16 servers, alternating | Entries/s | Page p50, ms | Create p99, ms |
|---|---|---|---|
| One range | 170,000; 141,000 | 50; 65 | 12; 14 |
| 16 ranges in the cursor | 259,000; 205,000 | 35; 45 | 15; 19 |

The creates' p99 was higher in both pairs, beside a lister that does half as much work again. The workload's own preload
of 2,000,000 was not run.

The order of a listing now depends on its page sizes, and a cursor has up to 16 names. Both apply only after a page of
2,048 entries, so default pages and the mount keep the hash order. An order that interleaves the ranges would keep one
position in the cursor, but needs 16 scans even for an empty directory, and discards part of each. It was not built.
RocksDB's `MultiGet` for the attribute reads is untried.

## One uncached stat

The target is a p50 of 0.4 ms on 16 servers. `stat-cold-single` gave 0.51 ms with 7 cores busy, and 0.52 to 0.58 ms on a
busier machine: **a miss**. The call crosses six thread wake-ups, and a `totals` call, which reads one cached row, takes
0.3 to 0.4 ms on the same path. An experiment made an event loop poll for up to 300 µs if its previous wait had been short:

| Polling, on a saturated machine, two runs each | stat p50, ms | `totals` p50, ms |
|---|---|---|
| None | 0.76; 0.59 | 0.69; 0.48 |
| The client's I/O thread | 0.77; 0.73 | 0.48; 0.74 |
| Servers | 0.38; 0.41 | 0.12; 0.18 |
| Both | 0.42; 0.34 | 0.10; 0.09 |

So the servers' wake-ups are the likely cost, and the client's are not. The change was not kept: the two server settings
did not alternate, and its cost at moderate load, where every loop would poll all the time, was not measured. The next
step is to poll only in a session server whose one call in progress is a read.

## Two faults found by reading

**Absent names.** An absent name is granted at its second read, which a table with one slot per hash remembered. Two names
that shared a slot and were read in turn evicted each other forever, so a session that kept reading them got no cache hit.
Among 100 names of one shard, 0.6 such pairs are expected. A name now replaces a random one of four slots, so every name
that keeps being read is granted eventually; the unit test needs at most 12 further rounds for 2,000 names.

**Starvation by explicit locks.** A transaction waited in the queue of an inode's explicit locks, left it, and sent its
prepare one round trip later. The next locker in the queue always came first. The barrier now reserves the groups for
250 ms or until the write. A reservation of a whole lease would also cover a transaction that waits for locks on two inodes
in turn, but a failed coordinator would then delay lockers for that long. Such a transaction still lost forever if both inodes
had a stream of locks that were each held for more than 250 ms.

It now reserves its inodes in order and renews the reservations, once it has been blocked twice and is 250 ms old. Renewing
without an order would deadlock: two writers each keep one inode, and queue behind a locker that the other's reservation
holds back. Doubling the reservation in each round has the same cycle, ended by a timeout, and can repeat it. Ordering
from the first round would add a round trip per inode to every rename that recalls a grant. A renewed reservation belongs
to its client, because otherwise any chmod of the inode ends it.

## Left as they are

- **All xattrs in one row.** With 960 KiB on the inode, a small `set_xattr` took 4.3 ms instead of 3.5. With 3,000 xattrs,
  changes reach 2,200/s instead of 13,000. The limit of 1 MiB bounds the cost, but each change journals the whole row in
  every copy. A row per xattr needs a scan in `unlink` and in the read that fills a grant.
- **Start-up.** `fieldlock stat /` uses 17 ms of CPU, `--version` 7 ms and `/bin/true` 1.5 ms. The profile is flat: 39%
  kernel, 10% dynamic linker, and under 4% for defining the options.
- **`batch` with 1,024 supplementary groups** reaches 6,000 stats/s against 70,000 in the library. Each line has 5 KB.
- **Listing a small directory** reaches a fifth of the rate of stats. The cause was not profiled; candidates are the scan's
  thread switch, and the erased rows that earlier steps leave in its range.
