# A server that was killed during a repair did not start again

Found by an independent test of the repair in place, by a model. With `failure_tolerance` 0, a server had corrected a flipped bit and was killed. Each later start refused its intact store.

## Cause

The next repair found nothing to correct, which means that the damage is in no page.

## Fix

The file `REPAIRING` exists while a repair runs. After an interrupted one, finding nothing counts as success. Damage that remains is then found again by a read, and the next repair has no such file.

## Tests

`interrupted_repair_never_starts` and `StoreRepairTest.AnInterruptedRepairWithoutLossSucceedsOnce`.
