# Committing a transaction in one round

## Problem

A rename across shards waited for two commits in series: the participant's prepare, then the coordinator's decision.
Names from `mkstemp` share no stem with their target, so seven of eight such renames cross shards.

## Options

| Option | Verdict |
|---|---|
| The coordinator prepares, and the destination applies and decides | No lock at the destination and two messages, but still two commits in series. Not built |
| Both sides apply at once and keep an undo record | The least work. But counters and times commute with other changes, so an undo would leave the mtime of a failed rename. Not built |
| Presumed commit, to drop the acknowledgement and the decision | A delayed copy of a prepare, arriving after an abort is forgotten, would commit. Not built |
| The participant applies before the decision is durable, and keeps a tombstone | It frees the name one commit sooner, for two more writes and a third message. Not built |
| **The coordinator stages its share as an ordinary prepared row, with the list of participants** | Chosen. A successor hands that row to its own `Participant`, and a backup applies it with the existing code |

Rows of 0.1.0 decode unchanged, because the list is an optional last field.

## What the model showed

`parallel_commit.pml` passed as first written. Three of its broken variants are shortcuts that looked safe:

- **Releasing locks at a refused prepare.** The refusal is not binding: a resent copy can be prepared by the participant's next
  leader, and the coordinator's successor then commits. So an abort waits for a commit.
- **Ending the term only where the prepare is missing.** A deposed coordinator can prepare an applied transaction again.
- **Aborting on a missing row without a commit.** A deposed successor sees rows that are missing because they were applied.

A read lease at the moment of the answer could replace the journaled end of the term. It was rejected, because
durability would then depend on clocks.

A participant must not wait without bound for a directory's ownership: that read can wait for a prepared `rmdir` or
rename, whose own participant waits in the same way. After 50 ms it refuses, and the retry takes two rounds.

## Each change by itself

Simulated time: 5 servers, 64 writers that each create a file and rename it, one run of 1 s. A create takes 3.7 ms.
Messages and bytes are those between servers, for one create and one rename.

| Destination | Variant | Renames/s | Rename p50 / p99, ms | Messages | Bytes |
|---|---|---|---|---|---|
| Absent | Two rounds | 6,434 | 6.4 / 8.8 | 16.3 | 2,174 |
| | Staged | 7,812 | 4.3 / 6.4 | 15.1 | 2,332 |
| | And batched deliveries and erasures | 7,810 | 4.3 / 6.3 | 14.6 | 2,306 |
| The writer's own file | Two rounds | 5,980 | 7.1 / 9.0 | 23.2 | 2,779 |
| | Staged | 6,058 | 7.2 / 9.2 | 23.3 | 3,321 |
| | And the destination is fetched (a later build, in which a create takes 4.1 ms) | 6,398 | 6.0 / 7.6 | 19.9 | 2,849 |

- **Staging saves latency, not records.** It adds a row and its erasure. The coordinator now forces two entries instead
  of one, and its erasure of the decision no longer causes one. The plan runs once instead of twice.
- **Staging alone gained nothing for replacements.** The guess "the destination is absent" now costs a durable abort.
  Each coordinator therefore remembers the directories in which that guess last failed.
- **Deliveries** fell from 1 to 0.47 for each rename. Carrying them inside the next prepare was not built: they
  already share its frame, and the wait for it would have needed the same timer.
- **Typed facts** were not measured by themselves. Most encoded facts fitted a string's inline buffer, and a staged plan compares nothing.
- In a profile of creates and renames on 3 servers, no function of the engine has over 0.7% of the servers' time.

## Real processes

3 servers and 1,024 workers that create a randomly named file and rename it, on a machine with a load average of 100 from other work.
The variants differ only in `TransactionOptions`, and ran alternately for 6 s.

| | Renames/s | Rename p50 over create p50 | Servers' user CPU for each file, µs |
|---|---|---|---|
| Two rounds | 18,464, 25,187, 20,518 | 2.07, 2.01, 1.98 | 70.0, 68.1, 71.5 |
| One round | 18,823, 25,221, 24,774 | 1.63, 1.51, 1.50 | 78.8, 68.6, 65.9 |

The CPU time is the same within the noise: the staged row costs about what the second run of the plan and the deliveries save.

`rename-storm` on 16 servers, 10 s each and one after the other: 4,188 renames/s and a longest wait of 1,260 ms, against 3,895
and 1,321 ms for 0.1.0. While other work took most of the machine, both missed the limit of 2 s: in alternating runs, 1,113 and
993 renames/s with waits of up to 3.9 s, against 495 and 225 with up to 10.5 s.
