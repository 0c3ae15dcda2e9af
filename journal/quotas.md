# Quotas and usage by owner

**Problem.** A limit on the files and bytes beneath a directory must hold within 1% at any rate and across crashes, add no round trip to a create, and cost
at most 5% of the saturated rate. Usage by user and group must be available without a scan. The result is in [the design](../docs/design/quotas.md).

## How to enforce a limit

| Option | Overshoot | Why or why not |
|---|---|---|
| Refuse when the recursive totals exceed the limit | About one second of writes: 100,000 files at the saturated rate (projected) | Far above 1% for any limit under 10 million |
| Ask one server for each create | None | A round trip for each create, and one server limits the rate |
| Journaled ceilings for each shard, numbered rounds, a manager at the directory's home, 1% slack | 1% | Each grant is a commit, and ceilings must follow splits and moves of the directory |
| **Allowances in memory, granted in stateless rounds by the root's shard** | **None** | Chosen. Usage is journaled already, so a round can recompute everything. A crash loses allowance and cannot duplicate it |

The price: a round needs an answer from every shard, so writers that have used their allowance wait while any shard lacks a leader. Skipping shards
that have no usage row is unsafe, because a shard can gain one between two rounds. No slack was needed: a mutation without allowance waits for a round, which is simpler than
bounding an overshoot.

## Smaller decisions

| Question | Chosen | Rejected |
|---|---|---|
| Who checks a transaction | Its coordinator reserves all growth; steps shift usage between the shards' rows | Each participant: a refusal or a wait while locks are held, and a rename within a full quota would fail |
| Nested quotas | A list of tags in each part, so all apply | Refusing the inner one needs a search of the subtree, and a rule for races |
| Removing a quota | Ids are never reused, and the tags stay | A second walk |
| A directory moved across a boundary | `EXDEV` | Tagging the subtree again within a rename, which is unbounded |
| A hard link across a boundary | `EXDEV` | Allowing it: a removal, which must always work, could then move bytes into a full quota |
| Directory renames during the first walk | `EXDEV` between the parent's tag and the child's | Repeating the walk until nothing changes, which may never end |
| `rmdir` while bytes of removed files are pending | The part and its tags stay until they arrive | Dropping the part leaks those bytes in the quota |
| Rows of usage | One for each pair of uid and gid, written once for each log entry | One for the user and one for the group doubles the updates; a write for each change adds a row to each mutation |
| Upgrades and restores | Each shard counts its inodes behind a journaled cursor | A count before serving, which delays the start by a scan |

## Measurements

**The limit.** `hot-directory` on 8 servers of one loaded machine, in the development build, with 20,000 files preloaded and 40,000 files/s offered. A quota of 150,000 files
was set under load, in 0.11 to 0.15 s.

| Fault | Final count | Scrub |
|---|---|---|
| `SIGKILL` of the directory's authority at 129,778 files | 150,000 | No problem |
| `SIGKILL` of the quota manager at 131,431 files | 150,000 | No problem |

Writers that kept trying at the limit caused 2,607 rounds in about 30 s. `dd` on a mount stopped at exactly the limit of 64 MiB. 2,500 serial creates under a limit
of 5,000 waited for no round.

**The saturated rate**, on a quiet machine with 32 cores: 129,000, 129,000 and 141,000 files/s without a quota, and 129,000, 137,000 and 129,000 with one on the root.
The difference is below the noise.

**The commands**, on one server with 10 million files in 10,010 directories, in the development build on a loaded machine, where `stat` takes about 60 ms: the first `quota set` takes 2.9 s
and 9 MB, and 81 ms on a directory with one file. `quota get`, `list`, `remove` and `usage` take 33 to 111 ms.

**Server instructions for each call**, from `fieldlock-call-cost` under Callgrind, at `-O1` without link-time optimization:

| Call | Before | With usage by owner | And in a quota |
|---|---|---|---|
| `create` | 40,838 | 42,051 (+3.0%) | 43,353 (+3.1%) |
| `set_size` | 40,817 | 41,636 (+2.0%) | 43,297 (+4.0%) |
| `rename` | 60,539 | 61,291 (+1.2%) | 62,114 (+1.3%) |
| `unlink` | 56,834 | 57,853 (+1.8%) | 58,515 (+1.1%) |
| `stat` | 26,662 | 26,645 | 26,706 |

Usage by owner adds no allocation to these, and a quota adds 2 or 3. A rename between directories on different shards went from 90.5 allocations to 93.5, and to 115.5 in a quota.

## What the simulator finds

Bugs were planted one at a time, and run on the 60 seeds of the `quotas` variant that the tests use.

| Planted bug | Failed seeds |
|---|---|
| A split omits the tags | 23 |
| A staged transaction reserves nothing | 4 |
| A refusal relies on a round that began before the mutation | 2 |
| No usage is shifted between shards | 0, and 2 of 500 |
| A recall does not wait for prepared transactions | 0, and 0 of 500 |
| A grant is accepted without its token | 0, and 0 of 500 |
| The manager does not confirm its lease | 0, and 0 of 500 |
| A directory is renamed during the walk | 0, and 0 of 500 |

The last five need a narrow interleaving. Each has a directed test in `QuotaServiceTest` or `QuotaTest`, which fails with the bug planted.

## Failures and wrong guesses

- `SetQuota` was assumed to be idempotent. A resent copy could undo a later change (seeds 6012, 6034 and 6055), so the manager now remembers the ids of the last 4,096 changes.
- The checker first took its bounds from just before a call's end, and so could not see an overshoot by one call. Its own unit test found that.
- The checker raised 3 false alarms in 1,500 seeds: a refused rename had read a name that another call then removed. A refusal consumes no version.
- A usage was assumed to include all or nothing of one call. A publication over an existing file adds and removes bytes on different shards, which report at different times, and a
  `GetQuota` saw only the removal (seed 75). The limit still holds, because a shard's report includes what it has reserved. An atomic read would stop all shards, so the guide states
  this, and the checker allows it only while the replacement is concurrent.
- A rename that had read its destination's quotas on another shard waited for the allowance of one that was then removed, round after round, until its timeout (seed 1793). Facts are
  validated only after the reservation, so the coordinator now charges only the quotas that it knows itself.
- `cluster recover` kept the rows of usage but rebuilt the parts without tags. `scrub` found it; recovery now drops those rows and counts again.
- On a mount, a rewrite after `EDQUOT` failed once buffers began to wait for space. `MountQuota` covers it.
