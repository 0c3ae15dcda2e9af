# Bug: both processes with one server id exit

State: open, and rarer than it was. An independent test of the servers, by a model, saw it once in 30 trials with pauses. The server is then down until it is started again.
`DurabilityTest.OneProcessRemainsIfBothArePausedInTurn` shows it, and is skipped while it fails.

## Cause

Each group decides by itself. One leader tells the earlier process to exit. Another confirms it, and the later process exits when it learns of that accepted stamp.

## Fixed part

A leader noted the start of a process only from a confirmed response with an uptime, which a paused process may never send. It now does so when it sends the confirmation.
`DurabilityTest.OneProcessRemainsIfTheLaterIsPausedAtItsConfirmation` shows that. In the simulated pauses of the skipped test, both exited in 9 of 1,000 seeds before, and in 4 of 3,000 after.

The cost: if the later process dies between that message and its acceptance, the earlier one exits too, as it would have a moment later.

## What remains

In the traces of those four seeds, a newly elected leader confirmed the earlier process, because it had not confirmed the later one.

Untried: let only the order of the starts end a process, and let an accepted newer stamp merely end its confirmation. The superseded process must then also refuse to vote in a recovery election, because it would be one more old disk,
and it would keep running while its groups have no leader. That needs `models/restart.pml`.
