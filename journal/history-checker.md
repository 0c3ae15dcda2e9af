# History checker

## Problem

One checker must judge small histories full of conflicting renames, links and `unknown` results, and benchmark
histories with thousands of calls in flight. It must raise no false alarm.

## Options

- **Search for a linearization** (Wing and Gong). Not built. It is exponential in the calls that overlap, every
  `unknown` overlaps everything after it, and renames and path steps prevent splitting the history by key.
- **One sweep over sets of possible values.** Chosen. Each name and group keeps the versions that may be current, with
  the bounds of the zone test for registers. Each operation is a plain function that runs once for each choice of
  versions. What all explanations of a call share is then certain, and removes older versions. Seeing one write of an
  unfinished mutation commits all its writes, which checks atomicity. The price is that each register is judged by
  itself, so some violations among ambiguous calls pass; 4% of the simulator's calls are ambiguous.

## What failed

- Following every file through a storm of 21,000 calls, 500 at a time over 100 names, did not finish within a minute.
  With a limit on each file's possible sets of links it took 5 s, with those files undecided. That limit was too tight
  for small histories (9 of 60 seeds undecided), so it now depends on the number of open mutations, and an inode loses
  its links before its identity.
- A symlink cycle through a name with two possible values has 2^40 executions. A cycle now ends at its first repeat.
- Concurrent links left versions that no order can produce. A links version now records what it replaced.
- Wrong guess: those versions were the main cause of undecided seeds. Much of the rest came from a rename with two
  possible sources, whose other version stayed after a read had seen one.
- A stat was allowed `ENOENT` when its inode was removed after the lookup. That hid a replaced target that is briefly
  absent, so only mutations have this allowance now.
- Six of 30,000 seeds showed a `byte_count` below both the value before and the value after a replacing
  rename. The two files' bytes change on their own shards, and a gather may include either change alone. The checker
  had treated the rename as one change, and now treats its bytes as two. Entry counts remain one change.

## Undecided seeds

10 of 450 seeds were undecided, all because one file had more than 64 possible sets of links. The links register did not
learn from the name registers, so it kept sets with names that were known to be absent, and each open mutation
multiplied them.

- A limit of 512 alone decided 7 of those 10. A limit of 4,096 decided no more, and two seeds then took over 8 s.
- In addition, a committed set of links now expires when it contradicts a name whose binding is certain. That also finds
  violations that passed before (`FieldGroupCheck.CertainNameDecidesTheLinkCount`). With both changes 9 of 1,500 seeds
  were undecided.

Of those 9, six passed the limit with sets that came mostly from uncommitted writers, and three passed the limit of 2,000
executions for one call. Expiring uncommitted sets needs a way to revive them when the name changes again, which is not
built.

## CPU timeouts

Four of 100,000 seeds exceeded the simulator's 60 s of CPU, nearly all of it in the checker. Each has mutations that
stay `unknown` for many seconds on names that change all the time. Seconds of CPU on a busy machine, one run each:

| Change, cumulative | 13537 | 31235 | 90218 | 93003 |
|---|---|---|---|---|
| Before, with the simulation | 90 | 46 | 133 | about 200 |
| An open mutation is reevaluated only for a value that is new to it | over 37 | over 37 | over 37 | over 37 |
| Executions share the reads of their prefix; announcements merge path walks that reach one state | over 19 | 7.0 | 4.6 | 6.5 |
| Possible parents are listed once; sets of links are indexed; the second sweep below is added | 26 | 11 | 3.2 | 17 |

The wrong guess was that repeated evaluations were the cost. It was each evaluation: an execution grouped all versions
of every register again, and symlinks multiplied the walks. The final evaluation of a call does not merge walks,
because what all explanations read would then be wrong. All four seeds are still undecided.

With evaluation cheap, wider limits became affordable for most undecided seeds, but not as defaults: they made three of
the four above slower. So an undecided history gets a second sweep with 8,192 sets of links and 50,000 executions, and
counts only if it ends with a verdict. A budget of executions let it run for over 50 s, so the budget counts visited
versions. It decides 6 of the 10 undecided histories of seeds 1 to 3,000. Of seeds 1 to 10,000, 34 were undecided
before and 19 after, on protocol versions a few commits apart; the old checker decides none of those 19.

The old and the new checker gave the same verdict on 1,800 histories: 300 seeds, each intact and five times with one
successful mutation deleted. 1,108 of them were violated.

What remains is the order of a file's links: seven concurrent links have 5,040 orders, and no reply shows more than the
oldest. Tracking unordered sets would decide them, but would not check which directory holds the bytes.

## Independent review: the bytes of a replacing rename

Accepted. A file's bytes change on its own shard, and a gather reads each shard at a different time without stopping
writers. It can read one shard before the prepare and the other after the commit. P2 requires every change that was
acknowledged before the read, and the checker still requires the exact value once the rename has returned. The earlier
check demanded a snapshot across shards, which the design does not promise.

The relaxation covers only `byte_count`, and only reads that overlap the rename. The unit test now also shows both
extremes, and that `file_count` does not move. Two costs remain. The checker does not know the placement, so it allows
the same for two files on one shard. And a user can see a `byte_count` that the directory never had.

## Wrong answers that it accepted

A review of the semantics found five: a stat without a requested group, any `xattr_count`, `EINVAL` from `readlink` on a
symlink, a `trusted.` name in a listing for an ordinary user, and a resent `lock` with another token. Each is now a
violation. Seeds 1001 to 2500 still have none, and the same two are undecided.

## Sweeps that stopped early

The sweep stopped at a mutation with over 200,000 executions, and left the rest undecided: 1,868 calls of seed 2963 and
1,373 of seed 3903, the audit included. With every audited mode wrong, the verdict was still `undecided`. These were 2
of the 12 undecided seeds among 1 to 6,000. To get more such cases, 400 histories were also checked with limits of 20 and 200.

| Step, cumulative | Result |
|---|---|
| A final evaluation that is too large is repeated with merged walks, and then teaches the model nothing | Sound. Seed 3903 is checked to its end, and 3807 passes |
| The sweep continues with the effects that it found | Seed 2963 is checked to its end. Unsound: at a limit of 20, 2 of the 15 histories that reach it get a false violation |
| Incremental search: the reads that are atomic with the writes use only the current versions, again after each new one | Sound where it completes. Wrong guess: it removed neither false violation, and seed 2963 then exceeded 300 million steps |
| Walks also merge inside chains of symlinks | None of the 12 seeds reaches the limit. Seed 2963 takes 6 s of CPU with its simulation |

Printing the large evaluations showed the cause, and should have come first: one `unknown` call had over 200,000
executions and 51 explanations, because each name of a symlink chain had held many targets. The incremental and the
truncated search remain for what merging does not cover. At the default limit a false violation is preferable to an
unchecked audit, which is a failure too.

Two smaller holes had the same effect. The attributes of an untracked file were not checked at all, and neither were
those of a listed file whose creation had no reply.

## Abandoned renames

One simulated history in 3,000 exceeded 300 million steps, with 1,793 of its 3,820 calls unchecked. About a dozen renames on ten
names stayed `unknown` for 20 s. Each could apply at any moment, so nearly any directory or symlink could have any name.

| Attempt on that history | Unchecked calls |
|---|---|
| Enumerate a rename's sources and targets as a sum, not a product | 1,793. Reverted |
| Summarize each symlink's and path's results as a fixed point | About 1,800. Reverted |
| Paths resolve during the call, as in the library | 1,524; 1,497 with the summaries and a lower limit |
| Also, no new effect 10 s after the last attempt | 1,413 |
| Also, later writes then supersede its effects | 0; undecided, with the whole audit checked |

A faster search did not help, because the ambiguity itself kept growing. The last three rules only remove explanations, so they
make the check stricter. They go beyond the promises, so only the simulator uses them; `check-history` had not finished
that history after 100 s. Seeds 1 to 400 then all passed; 4 had been undecided a few commits earlier.

## Undecided seeds doubled

0.37% of 22,000 seeds were undecided, against 0.18% in 0.1.0. Seeds 1 to 6,000 had 14. Printing the evaluations that hit a limit showed
the cause: in most of them, renames of the new workers that replace `/hot/n0`, or exchanges. An open rename could combine any value that its source had
held since its start with any value of its target, and with any set of links of either. And what it might have written stayed possible
for good, because nothing supersedes a version whose writer has not ended.

| Step, cumulative | Undecided of the 14 | Slowest, s of CPU |
|---|---|---|
| Before | 14 | 13.4 |
| A successful mutation reads all that it updates at one instant | 10 | 10.9 |
| That instant follows the last read of each replaced version; a revision withdraws what no execution writes any more | 4 | 8.0 |
| An open mutation's version is written by the time that its sources expire, so later writes supersede it. A revision covers only the time since the last one | 2 | 4.1 |
| A first check assumes that an `unknown` mutation applies within 200 ms or never | 1 | 1.1 |

The first three only add constraints that atomicity implies. The last is a search order: a history that passes with fewer explanations passes
with more, and a violation under the assumption leads to the next check, at 10 s and then without one.

| Tried and dropped | Result |
|---|---|
| Discard sets of links that contradict a certain name, in each evaluation | 6 undecided instead of 4: it cost more steps than it saved |
| Expire old versions of a name that a rename between two links of one file only reads | No change |
| Keep explanations revisable for 300 ms | No change, and slower |

The old and the new checker gave the same verdict on 600 histories, each with one successful mutation deleted; 512 were violated. Without the first
checks, seeds 10,001 to 10,800 had no false violation.

A generated history of 4,000 calls on nine names, 12 of them abandoned renames, took over 40 s and now takes 2.6 s. With 40 such renames, 20 of them within
any 200 ms, it still takes over 12 s. Open renames can pass a file back and forth in the model, although each applies at most once. Excluding those cycles
needs each version's set of writers, and is not built.

## A false violation behind an open rename

"A revision covers only the time since the last one" was unsound, which [seed 498](simulation-findings.md) showed. A revision kept an effect only if its last possible moment had already
passed. But a later read can show that the effect's source had expired before that revision. The next revision then found no execution, and withdrew an effect that may have applied.
Now each revision keeps every effect that can have applied before it. Seeds 1 to 3,000 then all passed, and none was undecided.

## Cycles of symlinks

Seed 29367 exhausted the simulator's 300 million steps, although its history passed without that limit. A dozen calls walked a cycle of symlinks while other calls changed its
directory, so each of the 40 follows multiplied the executions. Each call spent up to 24 million steps on 200,000 of them, and then merged its walks, which took 3,400.

A lower limit would lose the reads of calls that fit today. Instead the merged search now runs first, and counts the executions below each of its states. The unmerged
search follows only if that count is within its limit. The seed takes 0.7 s instead of 24, and passes. The checker's counts for seeds 1 to 1,500 are unchanged.
