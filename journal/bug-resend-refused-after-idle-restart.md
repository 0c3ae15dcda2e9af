# Bug: The request epoch is not durable, so resends are refused or expire early

State: fixed. Found by independent tests of the recorded histories, of the namespace and of the servers' suspected faults, by models.

| Script | Symptom | Cause |
|---|---|---|
| `resend_refused_after_idle_restart` | After 535 idle seconds and a power loss, a mutation in flight was refused for 56 s | The epoch was stored only with results, so the restart took it back by the idle time, beyond the allowed lead of 480 |
| `restart_expires_new_mutations` | A mutation that timed out during a restart was "no longer stored" seconds later | A restarted server gave its clients epoch 1 until a shard recovered |
| `result_expires_early_after_epoch_jump` | A result expired after 8 minutes instead of 15 | A resend stored its epoch from before the restart, and the next leader raised the cluster to it |
| `future_epoch_expires_results` | A single user moved the epoch from 2 to 2,414 during a rolling restart | The same, with a false epoch |

## Fix

- Each authority writes the existing `latest_epoch` row every 30 epochs. It confirms the epoch each second, once that row is committed and it has its read lease.
- A server advances the epoch only within 10 s of a confirmation; the others adopt it from frames. So a restart loses at most 40, however long an outage was.
- A server sends epoch 0 unless it has confirmed or adopted one within 30 s. The client then keeps its last one, or holds mutations back.
- A new authority resumes at the stored row, not at its latest result. Data of earlier releases may lack the row, so the latest result minus 480 also counts; no accepted mutation can raise that above the servers' epoch.
- Found while reading: `Authority::recover` took the minimum before it had restored the `expired_epoch` and `latest_epoch` rows, so neither counted.

## Tests

`RequestEpochTest.*` in `simulation_test` follow the three long scripts in simulated time. `ResultTableTest.TheEpochOfAClientDoesNotRaiseThatOfTheCluster`,
`MeshTest.AnUnconfirmedRequestEpochStopsAndIsWithheld` and `MutationTest.AMutationWaitsUntilTheServerKnowsAnEpoch` cover the parts. Three existing unit tests
asserted the old rules (a result's epoch is the minimum; the epoch advances by itself), and now assert the new ones.

## Cost and limits

One log entry for each shard every 30 s, also when idle. No format changes. A new session's mutation waits while no shard serves, and times out with `retry`, not `unknown`.
If the first shard to recover from a restart of all servers had had no quorum for over 15 minutes before it, mutations get its old epoch until another shard recovers; their resends can be `unknown`.

## The first attempt

Its change of timing failed `DeepTree.EveryAncestorBecomesExactAlsoAfterAPowerLoss` in one seed of six, with 2,466 ms against 2 s, so it was left out of the tree for a while. A transfer of the root shard's leadership
had interrupted a rollup, whose suspensions then lasted their full 1.5 s. A suspension now ends when its server learns of a later term of that shard. The test is unchanged, and `DeepTree.SuspensionsEndWithTheTermOfTheirCoordinator` interrupts a rollup on purpose.

## Rejected

- Storing an epoch ahead of time: each new leader would adopt it, and the jumps add up.
- Stopping the epoch without also withholding it: a server that is cut off for 15 minutes would give its clients an expired one.
- Limiting the advance to the stored epoch plus a margin: a process that resumes from a long pause would still take its old epoch for a current one.
