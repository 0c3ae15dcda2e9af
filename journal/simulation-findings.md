# Simulation findings

## A later link became the older one (seed 61986)

Links age in the order in which the inode's shard applies them, and they share the `link` lock in update mode. A link
from another shard was acknowledged while it was still only prepared there, and the client's next link applied first.
After the original name was removed, `parent` named the directory of the younger link, which also decides where the
bytes count.

A new link now waits for the holders that were prepared when it arrived. Links that arrive together still share commits.
An exclusive lock would serialize them, and applying in prepare order would need that order to be journaled. The cost is
that an in-doubt transaction on an inode's links delays new links to it, as it already delays reads.

## The checker exceeded the CPU limit (seed 89235)

The servers finished normally. A `set_size` that stayed `unknown` could follow any symlink that a name held during the
rest of the history. The walk branched on each symlink's inode at each step of a chain, and repeated thousands of
executions whenever one of those names changed. Symlinks with equal targets in one name are now one choice, and a cycle
ends at the first repeated (directory, target). Both explain the same results as before. The seed takes 10 s instead of
over 60 s, and ends undecided with no violation.

The limit of 60 CPU seconds also failed ordinary seeds under ASan on a loaded machine. The checker's first sweep now has a
limit of 300 million steps instead. It takes about 10 million steps a second, and the most expensive of 1,500 seeds took
2.9 million. Exceeding the limit still fails the seed. A CPU limit of 900 s remains for endless loops.

## The runs on commit 882b4dd

Seeds 1..104000: 103,582 passed, 414 undecided and no violation, with 104.6 million calls and 1.27 million faults besides
damaged frames. Seeds 13537, 31235, 90218 and 93003 have no verdict: the cluster converged, but the history checker ran
out of CPU time, which the simulator reports as a failure. That is not fixed.

The fault campaign ran for 63 minutes on 135ac97, as seven parallel runs of 9 minutes (six with 16 servers, one with 5):
1,671 faults, 7,264,812 calls, 59 rounds passed, 3 undecided and none failed. 882b4dd differs only in the order of
successors. An earlier 67 minutes on b6799fc had 1,673 faults, 57 rounds passed, 6 undecided and none failed.

## The repeat on 105492a

With certificates, admission, journaled holders, lower bounds and the new row cache in place:

| Run | Result |
|---|---|
| Seeds 1 to 100,000 | 103.7 million calls; 99,837 passed, 163 undecided, none failed |
| Eight campaigns of 16 real servers, 450 s each, on separate 8-core machines | 1,674 faults, 164 of them changes of membership; 7.2 million calls; 58 rounds passed with a clean scrub, 1 undecided, none failed. The longest wait under overlapping faults was 19 s |

## A membership change starved (seed 54031)

On 150393f, seeds 12236, 15490, 21426, 21822, 40073 and 54031 of the first 100,000 did not converge within 30 s. None had a
violation. All have a change of membership and checkpoints of 512 bytes, so a server with many copies pauses its appends
much of the time. A change needed every follower of every group to be caught up at one instant. In seed 54031, which was
traced, each lagged by at most 20 entries, but some were always being probed; the change completed after 146 s.

A responsive follower now counts as caught up for 2 s. Confirmation, the version and the log position are still checked
as of the present, so the quorum that safety needs is unchanged. Remembering it without a limit was rejected, because a
learner that fell far behind during another group's long copy would become a voter.

| Run | 150393f | 5ced838, with the fix |
|---|---|---|
| Seeds 1 to 100,000 | 99,810 passed, 184 undecided, 6 failed | 99,817 passed, 183 undecided, none failed; 102.5 million calls |
| Eight campaigns of 16 real servers, 450 s each, on separate 8-core machines | 53 rounds passed, 3 undecided, none failed | 55 rounds passed, 3 undecided, none failed |
| Their faults, and changes of membership among them | 1,548 and 148 | 1,736 and 176 |
| Their calls, and the longest wait under overlapping faults | 6.7 million; 25 s | 7.0 million; 17 s |

All undecided rounds were of the workload `conflicts`.

## Snapshots stayed at their minimum rate (seed 552)

On a051d10, a change from 3 to 6 servers did not complete within 30 s of the last fault. The first suspect was the several
session loops, but the trace showed steady progress: the leader sent one chunk about every 200 ms, which is the throttle's minimum.
The throttle adopted a new baseline latency only after 50 slow periods in a row. One fast period reset that count and raised the
budget by an eighth, while one slow period halved it. So a latency that varied around the threshold kept the minimum indefinitely.

The count is now reset only when the budget has recovered to its initial value. On the same commit with only this change, the seed
converges 13.6 s after the last fault. Never resetting the count was rejected: the slow periods that the transfers themselves cause
would then raise the baseline repeatedly.

## A gather saw half of an exchange (seed 106738)

Of seeds 100,001 to 108,000 on ac8c3af, this one had a violation. A file and a subdirectory of one directory exchanged their names
across two shards, and a concurrent stat counted three subdirectories instead of two. Each shard had adjusted its own counters, and the
gather read one shard before its steps and the other after them.

An exchange within a directory now changes no counter, like a rename within it: both entries stay counted on their old shards. It uses
the existing uncounted steps, two erasures and two insertions, so no stored format changes. `ExchangeScenario` fails without the fix.

On e786d44, with both fixes, seeds 1 to 22,000 had 21,919 passes, 81 undecided histories and no failure. The undecided share is 0.37%,
twice that of 5ced838; the cause of the rise was not investigated.

## Two faults of the checks, found by workers that create, rename and unlink

Neither is a wrong answer of the servers.

- **Seed 498 of 97f29b8** is a false violation. A resent rename from `h` to `g` stays open for 200 ms and applies just after one from `g` to `h`, and the checker drops
  the version "`h` is absent". The same history passes if that rename merely ends earlier. [That is fixed](history-checker.md#a-false-violation-behind-an-open-rename).
- **A result "expired within the limits"** in one seed with small result limits, on a build shortly before that commit. A refused mutation keeps its sequence but takes a
  new request epoch at each send, and an eviction then raised its session's floor above it. The answer, `unknown`, is safe. `can_result_expire` now judges evictions by the epoch of the first send; that seed was not replayed with it.

## 100,000 seeds of 0.2.0

On a968cac, 99,988 seeds passed, 10 were undecided and **2 failed**.

- **57462 was a false alarm.** One session ran two listings whose first pages had equal cursors. The checker joined the first listing's second page to the second listing, which had begun after that page's start,
  and so required a newer name. A page now continues the latest listing with its cursor that began before it. The seed then passes. A first version required the previous page to have ended; a review showed that this was weaker with uncertain clocks.
- **42742 is not fixed.** A change of membership was still running 30 s after the faults had ended. Its learning phase lasted until 27 s after them, because five servers trailed their leaders by 9 to 173 entries in the sampled checks, and the change needs
  all groups caught up within 2 s. With checkpoints of 512 bytes, those five wrote about 70 a second, so their stores are the likely limit. No quorum needs a learner, so nothing slows the writers for it. The candidate fix is a leader that
  delays proposals for a learner that has lagged for long. It would let one slow new server slow the cluster, and needs measurements.

## 100,000 seeds of 0.3.0

On f57804e, 99,982 seeds passed, 14 were undecided and **4 failed**. None violated a check of the history.

- 53286 and 62711 [found no detour](bug-one-way-links-defeat-detours.md).
- In 86529 a restarted server with a slow store [never caught up](bug-follower-repeats-snapshots.md) under steady writes.
- In 60638 the history checker exceeded its 300 million steps, so that history is unchecked.

## The variants

On c7fb6eb, these seeds all passed: 8,000 standard; 800 each of `second-process`, `single-user`, `altered-calls`, `--no-faults`, `--mixed-images` and `--small-result-limits`; 400 of `stopped-servers`; and 20 of `idle-period`.
Bugs that were planted later showed that five of these runs seldom or never found their kind of bug, so those passes said little. [planted-bugs.md](planted-bugs.md) has the numbers and the changes.

The first `second-process` delivered each frame to both processes, and 1% of its seeds then gave wrong answers. The likely cause is that one process executed a mutation while the other answered that it does not lead.
A real frame travels on one connection, and with that rule 2,500 seeds passed.

## 100,000 seeds of 0.4.1

On 29575d9, 99,979 seeds passed, 20 were undecided and 86529 failed as before. The undecided ones were not investigated.
