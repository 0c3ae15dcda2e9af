# Planted bugs

## Problem

A test suite that passes says little until it has failed for the right reasons. At first, an acknowledgement before the
sync and a missing lease wait each failed 1 simulation seed in 300, and an early expiry failed none.

## Results

Each bug ran alone. A scenario is a test in `tests/simulation/scenario_test.cc`; each one named here failed in all 12 of
its seeds, or aborted. The last column counts the failures among the 400 seeds of `Simulation.PromisesHoldUnderFaults`,
none of which failed without a bug. Later changes to the fault mix shift these counts. Other suites were not run.

| Bug | Change | Scenario | Seeds |
|---|---|---|---|
| Acknowledgement before sync | `SyncBatcher::flush` calls each group's `finish_sync` right after `begin_sync` | `WriteIsNotAcknowledgedUntilAQuorumHasSynced` | 1 |
| The same, leader only | The leader's commit index counts its own `get_last_index` instead of `get_durable_index` | The same | Not run |
| The same, follower only | `Follower::get_match_index` returns `verified_index_` | The same | Not run |
| A skipped revoke | `ClientLeases::revoke` skips the last of several grants | `WriteRevokesEveryHolderWithoutWaitingForALease` | 208 |
| No lease wait after failover | `HolderLeases::continue_recovery` ends the recovery at its first call | `NewAuthorityWaitsForASilentSessionServer` | 3 |
| No wait for a restarted server | `continue_recovery` ignores `earlier_incarnation_end_` | `NewAuthorityWaitsForTheClientsOfARestartedSessionServer` | Not run |
| A holder expires early | `HolderLeases::check_holders` subtracts half a lease from the expiry | `WriteWaitsOneLeaseForACutOffSessionServer` | 9 |
| A client expires early, or late | `ClientLeases::add_revoke` releases after 0.5, or 1.5, leases | `WriteWaitsOneLeaseForAllCutOffClients` | Not run |
| A report counted twice | `Reporter::account` adds the counts again when the version equals the accounted one | None | 176 |
| A wrong lock order, asserted | `Transaction::acquire_run` takes local locks in reverse | `OpposingRenamesAcrossShardsDoNotDeadlock`, by the assertion | 344 |
| A wrong global order | `Transaction::acquire_in_order` takes the coordinator's locks first, and keeps them while it takes remote ones | The same, by a timeout | 7 |
| No resend check | The mutation service discards the result of `results.find` | None | 360 |
| A vote before confirmation | The constructor of `RaftGroup` sets `is_confirmed` | `RolledBackServerElectsNoLeaderWithoutTheCurrentCopy` | 5 |

The order assertion compares only the locks of one owner on one shard, so the wrong global order does not trigger it.

## Why random seeds miss some

- A lost write needs every copy to lose it, and a crash keeps a random prefix of the sync in flight. Adding a power loss
  during a disk stall did not help. The scenario asserts the missing acknowledgement itself.
- Wrong guess: cutting off a session server together with its clients would expose the lease bugs. Alone it failed 0 of
  400 seeds for both. A client with calls in flight leaves a silent server and drops its grants. With a client that only
  polls one cached value, and a fault aimed at it, 3 and 9 seeds fail.

## Found in the tests

The late expiry passed the scenarios' upper bound at first. The record that a simulated client gave to its continuation
had no end time, so every latency was negative. The recorded histories were not affected.

## The simulator's variants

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

### The patches restore the bugs

Each of these tests fails with its bug and passes without it:

1. `DurabilityTest.SupersededProcessFormsNoQuorumAndExits`
2. `DurabilityTest.EntriesAfterAnOldJournalSurviveTheNextRestart`
3. `MembershipTest.ChangeWithoutATargetQuorumStaysAmendable`
4. `RequestEpochTest.AResendSucceedsAfterThePowerLossOfAnIdleCluster`
5. `SingleUserTest.ACachedHandleWorksOnlyWhileItsAncestorsAreSearchable`

### What the variants lacked

The causes were read from the code. Each change was measured only as a whole.

1. Two quorums need a confirmed second process, and then a partition with one process on each side. Random pauses and partitions did not produce that. Half of the second
   processes now get this sequence. Of the 13 failures, 6 had two leaders in a term, 2 a wrong answer, and 5 a cluster that did not recover.
2. New entries join an old journal only if its stale entries reach the store's position, and a client sees the loss only after the other copies are gone too.
   Disks are now replaced more often, half of the mixed images get stale entries, and `JournalMonitor` checks every 200 ms that recovery would keep the new entries.
   The stale entries are synthetic, with term 0, so that no later combination with another store accepts them. All 18 failures came from the monitor, none from the history.
3. No change lowered the failure tolerance, so every target had a quorum without the stopped servers. In 75% of the seeds, the changes beside stopped servers may now lower it.
4. The clients were idle until the power loss, so none held an epoch that was ahead of the restarted cluster. Each now reads one second before it.
5. Cached reads used paths, and an ancestor was seldom closed to the user. The user now polls the handles of the initial tree, while another client closes a directory for up to 200 ms.

### Cost and limits

- The digests of 200 standard seeds are unchanged, as are those of 30 each with `--no-faults`, `--small-result-limits` and `--variant altered-calls`. Seeds of the changed variants run differently than before.
- The suite's 210 seeds of the changed variants take 40 s of CPU time, before and after. They find bugs 1, 2, 3 and 5, in 1, 5, 1 and 9 seeds; a change of the product can move the single ones.
- `idle-period` stays out of the suite: seeds 4001 and 4002 took 13 s with bug 4, and one of them missed it.
- Each variant was changed with its bug in view. The numbers do not show that it finds other bugs of that kind.
