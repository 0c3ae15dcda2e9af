# What renames cost the main job

## Problem

The profile put the transaction code at about 10% of a hot event loop, which suggested that neither wound-wait nor a
single-round commit could matter. To check that, `hot-directory` ran without its job that renames. The commands are in
`trade-offs.md`, and `lock-granularity.md` describes the build. Cells have three runs in ascending order.

| Load | Figure | With renames | Without |
|---|---|---|---|
| Hot | Event loop CPU per file, us | 517, 517, 530 | 470, 486, 496 |
| | create p50, ms | 5.3, 5.6, 6.1 | 3.9, 4.1, 6.8 |
| | create p99, ms | 15.9, 16.5, 18.4 | 9.6, 10.7, 29.1 |
| | Job p99, ms | 45, 46, 53 | 17, 19, 44 |
| | `txn.prepare_sent` per second | 10,852, 10,939, 11,492 | 0 |
| | `txn.ordered` per second | 36, 41, 54 | 0 |
| Hot, saturated | Files/s, of 100,000 offered | 50,610, 54,435, 63,664 | 87,685, 95,328, 99,051 |
| | Event loop CPU per file, us | 222, 264, 281 | 143, 144, 162 |
| | Journal bytes per file | 2,881, 2,895, 2,951 | 1,567, 1,583, 1,713 |

## Findings

- The guess holds for CPU at 25,000 files/s, where renames add 8% to the servers. It is wrong for latency and for the
  saturation rate, which they reduce by over 40%. Likely causes outside the transaction code are the further entries,
  frames and rows of a rename, and the longer time for which a job occupies one of the 4,000 workers.
- The saturated runs offer 200,000 stats a second whatever the writers complete, so their CPU per file overstates the
  difference.
- **Wound-wait cannot matter here.** It changes what follows a conflict, and 0.4% of the prepares meet one. No transaction
  restarted.
- **A single-round commit could matter for latency.** A rename's p50 is 9.8 ms and a create's 5.6 ms. Committing the
  coordinator's record in parallel with the prepares would save up to that difference in each job that renames (a
  projection). It would save no record: it needs a prepare and an outcome on the coordinator too, so the saturation rate would
  not rise. It was not built.
