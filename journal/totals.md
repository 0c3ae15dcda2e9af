# Accounting for totals

## Problem

Counts must survive crashes inside a gather (S2), and a reader in a tight loop must not slow the writers.

## Design

Cumulative counters with versions, as in the starting design, with three simplifications.

- The directory stores each contributor's last report and no total. The total is their sum, so it cannot drift.
- The home shard's own part is read directly. One "unreported" flag and one report loop then serve both levels: on the
  home it means "tell the parent", elsewhere "tell the home". A directory with one fragment needs one commit per level
  instead of two.
- A report needs no link version. An entry carries its accounted (version, totals) through a rename, so a report is
  valid wherever it finds the directory's inode number. Reports are deferred while the entry is locked.

Byte sums are 128 bits wide: eight files of the largest size would overflow a signed 64-bit sum.

## Wrong guesses

- A gather first waited for every prepared transaction on each shard. In the hot directory some rename is always
  prepared, and the wait applied twice (home, then contributor), in gathers that queue behind each other at two tiers.
  At 30,000 files/s on a busy machine, `stat_directory` had p50 170 ms and p99 514 ms, against 9.5 ms for a create. A
  rename to a new name within the directory changes no count, so gathers now pass it: p50 28 ms, p99 103 ms, against
  7.7 ms (one run each; the second also had poll pacing).
- A contributor that has applied an rmdir answers a gather with zero, which made the sum of a just-emptied directory
  positive. A gather that gets such an answer now checks that the directory still exists.
