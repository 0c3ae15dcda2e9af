# Cold paths and scattered writes

## Problem

`cold-tree` calls by full path over 100,000 directories of depth 10, from sessions that cache nothing. In 0.1.0 a client needed one round
trip for each component. Every directory was on a random shard, so each level cost the session server two reads, each change
one journaled report, and each mkdir a two-phase commit.

## One call for a path

A lookup carries the names that follow it, up to 128 in all. The session server runs the same step for each, with its search check, and makes all
grants at the end, so a value that was recalled meanwhile is returned without one. The library keeps the rules for `.`, `..` and
symlinks, at which a call ends. It applies the results without consulting its cache, so the steps of a path stay in order of time.

Calls share a read only if all its names are equal. Sharing a prefix would let one locked file delay the stats of its neighbours.

## One round trip for a mutation

A mutation still took two round trips: the path, and then the mutation. A result is stored on the shard of the target. If the
session server resolved the path and then failed, the client would not know that shard, and after a rename of an ancestor its resend would
apply a second time elsewhere.

| Option | Verdict |
|---|---|
| Resend to the shard to which the path leads now | Applies twice: `VOID_ON_PATH_SHARD` of `models/chained_mutation.pml` |
| **Chain the mutation to its lookup, and void it on all shards if the lookup's answer is lost** | Chosen (6a0ebfb) |

The session server answers the lookup as it starts the mutation, so the client lacks the shard only during the lookup, and not during the commit.
A void request is a commit on all shards, and one shard without a leader blocks it. A session therefore chains at most 32 lookups at once.
The other cost is that a timeout during the lookup now gives `unknown`.

`round_trips_per_call` of `cold-tree` fell from 1.40 to 1.00. On one machine no latency gain is visible: a create's p50 was 2.5 ms on 3c8c552, in one
run, against 2.3 to 2.4 below. The saved round trip takes 0.16 ms there. It was not measured on separate machines.

## Reports

| Option | Verdict |
|---|---|
| Longer pauses alone | The lowest levels have more directories than a second has changes. Even one synchronized pass every 0.6 s at 20,000 changes/s leaves about 2.7 reports for each change, by arithmetic |
| One message for the reports of many directories | The mesh and the log batch them already, so only the counter would fall |
| **Keep small subtrees on one shard** | Chosen. It also makes mkdir one record, and a lookup one read |
| **Pauses limited by a change's age** | Chosen for the remaining reports. The limit is for the whole path, so trees of 0.1.0 keep their lag bound |

A subtree on one shard has at most 5 levels and 4 subdirectories in each directory, so 341 directories. Staying with a fixed probability was
rejected, because such subtrees have no bound. The cost is balance: homes never move, so a few sibling directories
share one shard until each is large or hot enough to split.

`cold-tree --duration 6` at 10,000 jobs/s (4,000 changes/s), 16 servers on an idle machine with 32 cores, three alternating runs. Both sides resolve
a path in one call. The second also has other work of that hour, among it the one-round commit.

| | Before (2afee86) | After |
|---|---|---|
| Round trips for each call (40% are mutations) | 1.40 | 1.40 |
| Journaled reports for each change | 5.77 to 5.80 | 0.66 to 0.67 |
| Updates within a shard for each change | | 4.49 |
| p50 of stat, ms | 1.9 to 2.2 | 0.67 to 0.70 |
| p50 of create, ms | 4.1 to 5.2 | 2.3 to 2.4 |
| p50 of mkdir, ms | 6.4 to 8.2 | 2.5 to 2.6 |
| Totals exact after quiet, ms | 92 to 149 | 223 to 253 |

The updates within a shard still write each level's rows; they save the message, the wait for a commit and the log entry of their own.
The machine's CPU time for each job did not fall (1.65 and 1.69 ms), probably because the servers spin at this rate.

The count depends on the rate. At 1,000 changes/s on three servers it fell from 6.19 to 1.09, in one run each. It also depends on the shape: this
tree's leaves are the fifth level of their subtree, and a leaf that starts one always reports. The aim of 0.3 would need larger subtrees.

## mkdir

Medians in ms of one Python client that makes each directory and then two files in it, by path. Three servers, load average 100, one run each.

| Tree | | mkdir | First create | Second create |
|---|---|---|---|---|
| The first 800 directories of `/usr/include` | Before | 3.12 | 2.15 | 1.41 |
| | After | 1.23 | 1.28 | 0.95 |
| 500 siblings | Before | 2.99 | 2.08 | 1.45 |
| | After | 2.43 | 1.58 | 1.14 |

With chained mutations, `scripts/measure-operations mkdir` on 16 servers gave 2.86 ms for a mkdir among 300 siblings, 2.36 for the first create and 1.98 for
the second, in one run of 2b7ca8e. That is 1.4 and 1.2 creates, where 0.1.0 took 2 to 4 each.

The mkdir waits for the slower of two shards' commits, and for a round trip between them. Only placing all siblings on one shard would save that.
The first create includes the session server's lookup of the new name. A grant in the result of mkdir would save at most those 0.4 ms, and was not built:
a stored result is returned to resends, so the grant would need a path of its own.

## A cache that survives a move

A session that follows a redirect drops its grants. The options, of which only the last was built:

| Option | Verdict |
|---|---|
| The new server adopts the grants | It must hold each of them from its authority first. That is the same reads as a refill, for unused keys too |
| The old connection stays open for the old grants | Two leases and two revoke streams in one cache. The revokes would still wait for the slow server that the session left |
| No moves | The leaders of a hot directory would keep their sessions; [moving those](session-balancing.md) is what relieves them |
| **Move only if the refill is cheap** | Chosen (6a0ebfb). A session stays if its cache exceeds its recent calls by over 1,024 entries |

So a large cache of a session with few calls is never dropped by a redirect, and a session that moves has a refill of at most 1,024 reads plus 5 s of its own calls.
cf40d13 also lets a session with up to 1,024 calls in flight move, instead of 256: readers with 512 had stayed on the slowest leader. Neither change was measured alone.

### How often sessions move, and what that costs

Six runs of `hot-directory-steady --rate 50000 --preload 40000 --duration 5 --warmup 2` on 16 servers and a quiet machine, with a line of output for each move:

| | Range of the runs |
|---|---|
| Moves, among about 280 sessions | 122 to 140 |
| Sessions that moved twice, or declined | 0 |
| Moves later than 2 s after the first | 2 to 38 |
| Cache entries dropped by a move: mean; largest | 110 to 152; 1,197 to 2,517 |
| Calls resent by a move, mean | 4.4 to 6.3 |

All moves of a run drop at most 20,000 entries, beside 700,000 stats. Carrying a cache across a move could save that much, once, so it was not built.
What had no bound was repetition: a busy session could drop a large cache every 3 s. A session now stays for 10 ms for each entry that its last move dropped, which limits its
refills to 100 reads a second on average. The runs above predate that rule, and had no second move that it could have prevented.

## The protocol in detail

A mutation on an uncached path is **chained** to the lookup of its directory, so it takes one round trip. The session server answers the
lookup, and at the same time starts the mutation in the directory that it found. From then on a resend is like any other.

If the connection fails before that answer, the client does not know which shard may have the result, and the path may lead elsewhere by
then. So it sends a **void request** to all shards. Each one returns the result, or journals that it will never execute that sequence; the
client then resolves the path again. That costs a commit on every shard, and waits while one has no leader. A session
therefore has at most 32 chained lookups in flight. `models/chained_mutation.pml` checks this protocol.
