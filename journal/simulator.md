# Simulator

## Problem

100,000 seeds should take about ten minutes, and a seed should still contain races, failovers and splits.

## Choices

- Workers sleep until a shared instant and then call together, on few names. About 860 calls per seed then conflict
  often; evenly spread calls would rarely overlap.
- Each threshold is its default or tiny, and each operation and fault has weight zero in some seeds.
- A hash of the probe name and the seed selects the probes at which servers crash. Choosing among occurrences instead
  would spend nearly all crashes on frequent steps.
- Each seed runs in a forked child, so that a broken invariant fails one seed.

30,000 seeds took 36 CPU minutes on a busy machine, 72 ms for each.

## Planted bugs

See [planted-bugs.md](planted-bugs.md).

## Found in the product

`set_times` on a directory dereferenced a contributor that an unvalidated list named and the row no longer had: 13 of
the first 1,500 seeds.

## The cost of a seed

A profile of 300 seeds showed 14% in the checker, about 18% in the simulator's own event queue, and 2.6% in `FollowerRanking::tick`, which visited
every possible server id. The rest is spread over the servers' code, with no function above 1.1%.

| Change | Reason |
|---|---|
| The heap holds indexes of actions | Each sift moved a type-erased function |
| A loop keeps its timer event across steps for earlier input | Each step left a stale event in the heap |
| A step reuses its input vector | Each step constructed a deque |
| The ranking visits only servers that have reported | |
| `fieldlock-simulate` is linked with ThinLTO | Its objects already had the bitcode |

These five together took seeds 1 to 150 from 43.7 to 39.8 s of CPU, in one run each; they were not measured alone. With the
[faster checker](history-checker.md#undecided-seeds-doubled), three ranges of 200 seeds took 58.9, 59.5 and 47.3 s before and 38.3, 36.9 and 37.2 s after, side by side at a
load average of about 50 on 32 cores. That is 0.28 and 0.19 s for each seed. No fault, request or check changed.
