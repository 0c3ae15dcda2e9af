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
