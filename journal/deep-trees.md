# Deep trees

## Problem

Each level of a tree reported to the next after one commit. Totals took 7 s at depth 1,000 on one machine. At depth 2,048,
with simulated round trips of 5 ms and syncs of 3 ms, they took 24 to 31 s. P4 allows 5 s.

## Options for totals

Only the last was built; the figures of the others are arithmetic.

| Option | Verdict |
|---|---|
| Forward reports before they commit | Still serial: 2,048 hops of 2.5 ms are 5.1 s. A crash can also reuse a version (`REPORT_UNCOMMITTED` in the model) |
| Place a deep directory on its parent's shard | No help for existing trees, or for those that renames build |
| Send each difference to all ancestors at once | Not idempotent. It also races with reports, so each level sees a transient difference that it would broadcast in turn |
| Make versions additive, so that an ancestor's next (version, totals) can be computed from below | Moving a subtree out can leave the true version below a predicted one for good |
| Reads add the pending differences | Needs a consistent snapshot of many shards at each read |
| **Rollups**: one coordinator predicts all levels, and regular reports confirm | Chosen |

A prediction takes a version that its directory has committed and will never use, and leaves the directory unreported.
Safety is therefore that of the old protocol, whatever the coordinator computes; `models/totals.pml` checks it with a
wrong count. Reports are suspended during a rollup only for speed: one between two predictions would send a negative difference
upward, followed by a positive one. A single coordinator keeps two rollups from adding the same difference.

Cost: a rollup journals two reports for each directory, however many changes it covers. Trees with fewer than 16 levels are
unaffected.

### Wrong guesses: trees larger than one rollup

- The first request filled a rollup, and each later request on that path needed another. At depth 20,480, building the chain and 400
  `rmdir` calls did not end in 85 s, and `rm -r` was still running after 5 minutes.
- Advancing all requests in turn kept many changes moving at one speed, so they never merged: `TreeDeeperThanARollup` was inexact after 5 s.
- Now one pass covers the ancestors of all requests, bottom up: 0.95 s in that test. At depth 20,480 an `rmdir` takes 10 ms
  (3.8 ms at 2,048), and totals are exact 0.58 s after the last.

With a fixed pause of 100 ms, rollups of a long chain ran nearly without a break during `rm -r`. The pause is now 100 µs for each directory of
the pass and at least 200 ms, so rollups cover at most 10,000 directories a second. Three servers, load average 90 to 110, one run: `rm -r` takes
3.9 ms for each level at depth 1,000 and 5.0 ms at 8,000, with 2.1 and 4.3 ms of server CPU time. Before, and before
[directories stayed on their parent's shard](cold-paths.md), depth 1,000 took 7.6 ms with 4.8 ms of CPU time. The lag under load at depth 2,048 rose from 0.49 to 0.62 s.

### Finding the ancestors

A path is a linked list across shards, so the first walk is serial. A chain made by `mkdir` fills the cache as it grows, but one built
from the bottom by renames does not, and a new leader has none. The first design (commit 32f28e4) journaled a sample of 4,096 directories at the
coordinator as start points. Skip pointers were rejected then, on the wrong guess that a move outdates those of a whole subtree.

`simulation_test --gtest_filter='DeepTree.*'`, depth 2,048, the latencies above, one seed, simulated time until the root is exact:

| | Reports only | Rollups | Rollups and the sample |
|---|---|---|---|
| First change in a chain built by renames | 25.9 s | 8.9 s | 1.2 s |
| Second change | 23.6 s | 0.24 s | 0.26 s |
| First change after a power loss | 31.2 s | 12.1 s | 1.5 s |

Under load the root trailed by at most 0.5 s. With the coordinator crashed inside a rollup, it was exact after 2.8 s.

The middle column still applied to a tree that was absent from the sample: after a restore, the upgrade or an eviction.

| Option for that | Verdict |
|---|---|
| Forward the search from shard to shard | Halves the time: 4.8 s with 16 servers, by arithmetic |
| Walk the coordinator's own copies of the other shards | With `failure_tolerance` 1 it has 3 in 16, and none of the rows after a checkpoint |
| Scan near the inode numbers of the path | Numbers sort by the allocating shard first, and renames destroy any locality |
| **A pointer to the next sampled ancestor**, in the directory's row | Chosen. A move outdates only the pointers that cross it. It is erased and backed up with its directory, so nothing evicts it |
| **A scan of the part rows** | Chosen for trees without pointers. Data of 0.1.0 holds only the linked list, so nothing but a scan can beat it |

Both replaced the sample. In the same test, the first change without any stored hint takes 1.1 s (scan), and after a power loss 1.0 and 1.4 s
(pointers). That namespace has only the 2,048 directories. The scan of a large one was not measured, and a deep tree that renames
build there now needs it, where the sample had covered it.

I assumed that a search ends because it meets a cached parent. With the simulator's tiny caches every read was new, so searches multiplied, and one followed
a cycle of stale pointers forever. Both the concurrent searches and the pointers that each may follow are now limited.

The cache was emptied at the start of a search, or whenever it was full. Both could discard a path before its pass. A pass with gaps requests
dozens of further searches, whose scans fill the cache again. The test with two trees and a small cache passed by luck: 4 of 20 seeds failed. Now the cache
is emptied after a pass, and running searches may exceed its limit by one path; 20 of 20 pass. Deep trees with over 400,000 changing directories can still thrash.

Three real servers on one machine with a load average of 60 to 70, one run: a create at depth 2,048 reached the root in
0.06 to 0.16 s (ef3157b: 2.0 to 2.4 s), and at depth 20,480 in 0.6 to 1.3 s.

## Tree commands and moves

Every level of a walk held several copies of its path, and `ls` and `du` held every line. Entries now point to their
parents, and sorting keeps a tree of names. With 5,120 levels of 255-byte names, `rm -r`, `chmod -R`, `chown -R`, `ls -R` and `du` peak at
22 to 31 MiB. The output of the last two is still quadratic.

A directory move ran its plan again for each ancestor that it fetched. It now fetches the chain first. The first move to depth 2,048 took 1.98 s
and takes 0.19 s; to depth 20,480 it takes 2.2 s.

| Same machine | Depth 2,048 | Depth 20,480 |
|---|---|---|
| `scrub` | 1.3 s | 6.4 s |
| `backup` | 0.12 s | 0.41 s |
| `chmod -R` | 4.7 s, 19 MiB | 68 s, 50 MiB |
| `rm -r` | 20 s (ef3157b: 45 s) | Not measured as a whole after the fix above |

## Reports and rollups in detail

A directory that is on its parent's shard sends no report. It updates its entry in the shard's
pending log entry, and waits for no commit.

An idle directory reports at once. It then pauses, so that its next report covers many changes. A report carries the age of its
oldest change, and a pause ends when that age reaches 200 ms, or after 20 ms if that is later. A change therefore meets
one long pause at most.

Two rules keep a contended directory from starving its reports:

- A rename or a split copies the entry that it has locked, so a report must not change it. The report queues for those locks as a
  reader, which waits for one writer at most. After 250 ms it is **deferred**, and sent again.
- A report is also deferred if the directory has been renamed meanwhile. After two deferrals with a committed rename between them, the directory's home keeps its
  renames at the write barrier until a report is accounted, for at most 1 s. A lock would
  deadlock, because names precede inodes in the order of locks.

## Rollups

Each report waits for a commit, which is too slow for thousands of levels. A change that has passed through 16 reports in
a row therefore requests a **rollup**, which updates all remaining ancestors in parallel. Shallower trees never cause one.

The authority of the root's shard runs one rollup at a time, for all pending requests together. Each step is one batch of
directories for each shard:

1. **Suspend.** Each directory stops its regular reports, and sends its current totals through to its parent's home.
2. **Read.** The coordinator reads the totals again, and adds up the differences from the bottom.
3. **Predict.** Each directory commits two new versions, and reports the coordinator's result under the first.
4. **Resume.** Each directory sends a regular report under the second version. After a correct prediction it changes no
   count, so no further report follows.

Exactness never depends on the coordinator: the regular report replaces a wrong prediction, and reports resume by
themselves once the root's shard has a new leader, or after 1.5 s. A rollup covers at most 8,192 directories. More take several, from the bottom up, so time and memory
are linear in the depth. A **pass** takes the oldest request, and about 8,192 further directories of the requests that were served least often lately. So a quiet
tree waits for at most one pass of the busy ones. The coordinator then pauses for 200 ms, or for 100 µs for each directory if that is longer and no request was left over.

### Finding the ancestors

The coordinator caches the parents of 200,000 to 400,000 directories, and each rollup verifies those that it uses. Finding an
unknown ancestor takes one round trip. So a search starts others further up, which find the segments of the path in parallel.
They start at **sampled** directories, a pseudo-random 1 in 16:

- A rollup stores a **skip pointer** in each sampled directory, to the next sampled ancestor. Backups keep the pointers.
- A tree has none if it predates 0.2.0, or if renames built it. After 64 levels without a pointer, all shards **scan** their
  directories for sampled ones with enough subdirectories to be an ancestor. The scan ends with the search.

The scan takes time in proportion to the namespace's directories. The serial search continues beside it, so the first
change in a tree without pointers takes the shorter of the two.
