# One lock per field group, or per inode

## Problem

Per-group locks are the product's main claim, and nothing had measured them against the simpler design.

## Options

Commit `4aa3d74` builds the alternatives and `c848c96` reverts it. Nobody would choose them, so there is no switch.

| `FIELDLOCK_LOCK_GRANULARITY` | Behaviour |
|---|---|
| unset | One lock per group. **Chosen** |
| `inode` | A write or an explicit lock takes all simple groups of the inode, so it recalls and excludes them all |
| `inode_and_dirstat` | A change of entries also takes the directory's lock, as it changes the directory's mtime |

The prototype keeps a grant key for each group. A reader of all groups therefore loses up to four keys where a real
single lock would revoke one, which inflates the revokes of `hot-directory`, but not those of `mixed-fields`, whose readers
hold one group. The cooling after each write of `link` is off in the prototype: it would have followed every write, and
made the alternative look worse than it is.

## Runs

The commands are in `trade-offs.md`. All prototypes were measured in one build on top of `fdcec9a`. Each cell has three
runs in ascending order. The first saturated or peak run of each comparison lasted 6 s and the others 3 s. Other work
took 17 to 20 cores during the mixed runs per group and 7 to 12 during those per inode, which favours the latter.

| Load | Figure | Per group | Per inode |
|---|---|---|---|
| Mixed | Cache hits, % | 99.2, 99.2, 99.3 | 7.0, 7.1, 7.2 |
| | Read p99, ms | 0.35, 0.38, 0.49 | 5.7, 5.8, 16.7 |
| | Write p50, ms | 2.3, 2.5, 3.2 | 3.4, 4.1, 4.6 |
| | Recalls from servers/s | 675, 702, 713 | 10,909, 11,273, 11,315 |
| | Cores of the clients' I/O threads | 1.1, 1.2, 1.2 | 4.5, 4.8, 5.1 |
| Mixed, peak | Reads/s, thousands | 1,567, 1,608, 1,616 | 393, 415, 526 |
| | Read p99, ms | 43, 51, 354 | 3,792, 4,144, 5,805 |
| | Writes/s, of 40,000 | 38,636, 39,878, 40,153 | 39,691, 40,175, 40,374 |
| Hot | create p99, ms | 15.9, 16.5, 18.4 | 13.2, 13.3, 18.2 |
| | Server CPU per file, us | 663, 676, 683 | 653, 674, 682 |
| Create, 10 sessions | Creates/s with `inode_and_dirstat` | | 197, 203, 238 |

## Findings

- The gain goes to the readers. Writers per inode keep their rate, because cooling stops granting a key that is written
  often: at the peak, revokes fall to 2,000 a second and readers go to the authority instead.
- At the peak the per-group side completes all that is offered, so a factor of 3.9 is a lower bound. The other side fills
  the generator's I/O threads.
- `hot-directory` shows no difference in speed. Its stats read all groups, and its sizes are set on files that nobody has
  read yet. What it needs is the scatter lock: without it each create is a transaction with the directory's shard, at about
  one commit each.
- One `set_size` per inode waited 2,292 ms for a paused holder, more than a lease, while real-time benchmarks were running
  on the machine. In 20 repeats the longest was 1,507 ms, and 20 unlinks, which recall all groups in either design, took
  at most 1,512 ms. The cause of that one wait was not established.
