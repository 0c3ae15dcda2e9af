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

Two changes were tried on 3,000 seeds of that test, and neither was kept:

| Change | Both exit | Result |
|---|---|---|
| None | 4 | |
| A server shares the start of the latest confirmed process between its groups and terms | 4 | No gain |
| An accepted newer stamp only ends the confirmation, and only a leader's order of the starts ends a process | 0 | One process remained in every seed |

The second trades this fault for a worse one (by reading; those seeds never run both processes at once). A leader that has never heard the later process would confirm the superseded one again, although that one knows of its successor.
If some servers reach one process and some the other, both then keep running, in different groups. The superseded process would also have to refuse its vote in a recovery election, where it is one more old disk.

Untried: send the start of the confirmed process with its stamp, so that every leader knows the order. That changes the Raft messages.
