# Models and the review of the authority

## Problem

The authority passed end-to-end tests, but its rare interleavings had been neither reviewed nor enumerated. The
models had to describe the code as it is, and each search had to fit in a minute and 2 GiB.

## Faults found

All four were found by reading. The first two were then reproduced as broken variants of
`two_phase_commit.pml`, whose correct variant includes the fixes. Each has a unit test.

| Fault | Consequence | Fix |
|---|---|---|
| A participant answered the commit of an unknown transaction without a read lease. | A paused, deposed leader acknowledged what only its successor had prepared. The coordinator erased the decision and the successor presumed an abort: half a rename. | The answer waits for the read lease. |
| Messages are ordered only between two servers. A resent prepare of a failed coordinator could arrive after its successor's commit. | The transaction was prepared again, and applied again while the decision was still being delivered. | A restored commit fences its term at the participant. |
| `Store::try_get` may need I/O at one call and succeed at the next. | One plan saw a row as absent and then as present. | A missing row stays missing within its batch. |
| Grants stayed suspended for a writer for a fixed 1.75 s. | With a longer lease, a recalled key was granted again while the writer waited for another key, so it could wait for more than one lease. | The timeout follows the lease. |

For the second fault, a set of applied transaction ids at the participant has no safe point of expiry. One term for
each coordinator is bounded. It need not be journaled: a request reaches only the participant term that it names, and
a leader elected after the decision is named by no prepare. An inquiry about a restored commit now answers "undecided",
so that the commit always arrives with its fence.

## Choices

**Time.** Expiries are counts of remaining ticks, also inside messages. Absolute times would need a horizon, and
would multiply equivalent states.

**One process of atomic steps.** A server handles each message without interruption, so four of the models are one
loop of `d_step`s. `lock_order.pml` has a process for each transaction, because weak fairness applies to processes.

**Two models for transactions.** Deadlock needs three transactions, and presumed abort needs message queues and
failovers. Alone they take 1.1 and 2.3 million states; their product was not attempted.

**The size of `leases.pml`.**

| Version | States | Time, at a load of 60 to 100 on 32 cores |
|---|---:|---:|
| Two messages in flight on both tiers | over 13 million, unfinished | over 58 s |
| Two on one tier at a time; no client lease without a grant | 12.1 million | 56 s |
| No grant after the restart; fewer epochs before a failover; messages of old terms dropped when sent | 3.2 million | 14 s |
| With the age of a lost recall | 3.5 million | 33 s, beside seven other searches |

## Wrong guesses

- The first `restart.pml` let the start wait cancel only the ballots that held the restarting server's vote. SPIN
  found a lost entry at depth 21: A collects B's vote for term 2; B and C commit in term 3; C is wiped and votes for
  A, whose recovery election is now unanimous. The code is right, because a ballot expires as a whole. The rule "every
  voter's vote" is safe only together with that deadline, which the variant `NO_START_WAIT` now shows.
- `RENEW_PAST_RECALL` gave no stale read. The authority waits for the holder's actual expiry, so that limit bounds
  the writer's delay and nothing else. It needed a property of its own.
- `UNFAIR_QUEUE` gave no starvation with three transactions in a cycle of three keys, because no queue ever had two
  waiters. Until the configuration with two keys was added, the model said nothing about the order of a queue.

## Later models

Forwarded lookups and file locks were built without a model. `forwarded_lookup.pml` and `file_locks.pml` were written from the code afterwards, and found no fault in it.
For the other models, the commits to their sources since the model's last change were listed, and the changes to leases, Raft and the write lock were read. Those
concern scheduling, prefetching and polling intervals, and no modelled rule. The ancestor search of rollups remains outside `totals.pml`.
