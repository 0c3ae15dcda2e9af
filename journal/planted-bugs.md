# Planted bugs in the simulator's variants

Each variant was written to find one kind of known bug. To test that, a temporary patch undid one fix at a time. Five of the seven bugs were found seldom or never,
so their variants were changed. The patch is not in the repository.

| | Planted bug | Option | Failed seeds before | Failed seeds after | Seeds after, without a planted bug |
|---|---|---|---|---|---|
| 1 | Elections and leaders ignore confirmation stamps, and no superseded process exits | `--variant second-process` | 0 of 3,000 | 13 of 500 | 3,600 passed |
| 2 | No `ResetRecord` follows a mismatched journal | `--mixed-images` | 0 of 3,000 | 18 of 500 | 2,100 passed |
| 3 | The joint phase begins without a live target quorum | `--variant stopped-servers` | 0 of 1,500 | 16 of 100 | 1,499 passed, 1 undecided (seed 711) |
| 4 | Shards do not store the request epoch | `--variant idle-period` | 0 of 60 | 10 of 10 | 200 passed |
| 5 | A single user's cache ignores ancestors | `--variant single-user` | 1 of 3,000 | 44 of 100 | 2,100 passed |
| 6 | Servers check no ancestors | `--variant single-user` | 17 of 100 | 73 of 100 | The same |
| 7 | The shard of an inode number is not validated | `--variant altered-calls` | 51 of 100 | 54 of 100 | Unchanged variant |

The last two columns use seeds from 1, on a8a17518 and ae4a63a7 with the changed simulator. The column before them is from an earlier commit, which is why 7 differs.
The changed variants found no real bug.

## The patches restore the bugs

Each of these tests fails with its bug and passes without it:

1. `DurabilityTest.SupersededProcessFormsNoQuorumAndExits`
2. `DurabilityTest.EntriesAfterAnOldJournalSurviveTheNextRestart`
3. `MembershipTest.ChangeWithoutATargetQuorumStaysAmendable`
4. `RequestEpochTest.AResendSucceedsAfterThePowerLossOfAnIdleCluster`
5. `SingleUserTest.ACachedHandleWorksOnlyWhileItsAncestorsAreSearchable`

## What the variants lacked

The causes were read from the code. Each change was measured only as a whole.

1. Two quorums need a confirmed second process, and then a partition with one process on each side. Random pauses and partitions did not produce that. Half of the second
   processes now get this sequence. Of the 13 failures, 6 had two leaders in a term, 2 a wrong answer, and 5 a cluster that did not recover.
2. New entries join an old journal only if its stale entries reach the store's position, and a client sees the loss only after the other copies are gone too.
   Disks are now replaced more often, half of the mixed images get stale entries, and `JournalMonitor` checks every 200 ms that recovery would keep the new entries.
   The stale entries are synthetic, with term 0, so that no later combination with another store accepts them. All 18 failures came from the monitor, none from the history.
3. No change lowered the failure tolerance, so every target had a quorum without the stopped servers. In 75% of the seeds, the changes beside stopped servers may now lower it.
4. The clients were idle until the power loss, so none held an epoch that was ahead of the restarted cluster. Each now reads one second before it.
5. Cached reads used paths, and an ancestor was seldom closed to the user. The user now polls the handles of the initial tree, while another client closes a directory for up to 200 ms.

## Cost and limits

- The digests of 200 standard seeds are unchanged, as are those of 30 each with `--no-faults`, `--small-result-limits` and `--variant altered-calls`. Seeds of the changed variants run differently than before.
- The suite's 210 seeds of the changed variants take 40 s of CPU time, before and after. They find bugs 1, 2, 3 and 5, in 1, 5, 1 and 9 seeds; a change of the product can move the single ones.
- `idle-period` stays out of the suite: seeds 4001 and 4002 took 13 s with bug 4, and one of them missed it.
- Each variant was changed with its bug in view. The numbers do not show that it finds other bugs of that kind.
