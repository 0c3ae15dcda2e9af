# Checking every answer inside the generator

## Problem

The main job makes about 225,000 calls a second, plus millions of cache hits, on the machine that also runs the
16 servers. A figure counts only if every answer is right. The checks therefore have to run at that rate on a few
cores, stay sound when servers are killed, and hold state for up to 100 million files.

## Options

None of the rejected options was built; their costs are estimates.

| Option | Cost | Verdict |
|---|---|---|
| Record everything and check offline | About 300 bytes a call: 4 GB a minute without the tight loops, and 100 GB with them | Kept as `--history`, with paced loops |
| A map from name to the expected attributes | Over 100 bytes a file, and a lock on each read | Too large at 100 million files |
| Names and values computed from an index and a version | 2 bytes a file, and atomic loads on each read | Chosen |

A name encodes the file's index, and a written value encodes its version. A file's life is a few flags that say
which step has started and which was acknowledged. A check compares the acknowledged flags from before the call
with the started flags from after it, so it needs no clock and no lock.

## What the obvious rule gets wrong

"A read returns at least the newest acknowledged version" is false for concurrent writes: versions 1 and 2 may
apply as 2, then 1. With Zipf 0.99 the busiest file gets about 30 chmods a second, so that happens. Each write
therefore notes the oldest write that was pending when it began, and its acknowledgement raises the floor only to
that one. A write that ends with `unknown` would hold the floor forever, so it moves to a list of versions that stay
acceptable.

The rule does not detect a read that goes back between two concurrent writes. The history checker covers that.

## Histories and tight loops

Sampling the cache hits would bound the file, but a sample can omit the one stale read. Pacing the loops keeps the
history complete, at the price of a lighter load while it is written.

## Keeping the rename storm populated

A rename that replaces its target removes a file, so 100 names drain within a few hundred renames and the rest
fail with `ENOENT`. If each name is refilled at rate f and is tried as a source at rate m, the share p of
occupied names solves m p^2 + f p - f = 0, which is 62% for f = m. The refill is itself a rename into the pool, so
about 81% of the renames should succeed with random choices. The pool also predicts which names are occupied, as if
renames applied in the order in which they started.

Creating a file directly at a pool name would be cheaper, but would put its inode on that name's server, and its
next rename would span two servers instead of three. The refill job creates the file on one server and links it on a
second one first.

A reply does not say whether a rename replaced something, so the number of files in the pool is unknown. Losses are
found per name instead: it must exist if a rename to it started after every rename from it had ended.

## Mistakes

- A worker with two private names chose its source from one prediction. After an `unknown` rename that had not
  applied, it would have tried the empty name forever. The two names now take turns when neither is predicted.
- Reporting an unknown key in place of any other error hid the real one: a misspelled `op` made the valid keys of
  that step look unknown. An unknown key now replaces only errors about missing keys and nested tables.
