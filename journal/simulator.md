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
