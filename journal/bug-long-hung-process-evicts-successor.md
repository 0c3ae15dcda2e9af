# A process that hung for long ended its successor

Found by an independent test of the fix of `unconfirmed_process_evicts_successor`, by a model.
A process resumed after 90 s, and the healthy one that had started 0.3 s after it exited with code 3.

## Cause

`Leader::update_stamps` bounds a start time by the uptime and the clock drift, so the order of two starts is lost once the hang exceeds 100 times their distance. Without an order, the
unconfirmed process got a stamp, as a restarted one must.

## Fix

A restart never runs at the same time as its predecessor. If the confirmed process answered a request that was sent after the other's start, and the other is not certainly the later one, the
confirmed one stays. No message changes.

## Tests

`long_hung_process_evicts_successor` and `DurabilityTest.ProcessThatHungForLongExitsInsteadOfItsSuccessor`. `DurabilityTest.RestartedProcessIsConfirmedAfterALongIsolation` shows that a restart with
equally uncertain bounds is still confirmed. `models/restart.pml` is unchanged: it has no clocks, and the rule only withholds a stamp and ends a process, which the model permits at any step.

## Cost

A later process that starts beside a running one, and is then cut off for 100 times the distance of their starts, exits instead of the earlier.

## Rejected

- Keeping the bounds of the first contact: a leader may never have heard the process before its hang, and each new leader starts without bounds.
- Preferring the confirmed process whenever the order is unknown: that ends the only process after two quick restarts and a long isolation.
