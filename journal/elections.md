# Elections and confirmation

## Problem

Any restart may be a disk rollback, a new leader should serve within 0.8 s with 7 of 16 servers dead, and
a busy machine must not cause elections.

## One election, two ways to win

A separate recovery mode would need the voters to agree on when it applies. Instead every vote says whether
the voter is confirmed, and a candidate wins with a confirmed quorum or with every vote.

Raft repeats a vote when the same candidate asks again. Here that is unsafe: a wiped server could lead the
same term twice. A vote is granted once, and a lost response costs a new term.

## Timeouts

Election timeouts are staggered by order of preference and not random. With 7 dead, the winner needs every
remaining vote, so it must have the longest log, which a lazy follower lacks. The whole stagger therefore
fits in 200 ms, and a candidate abandons its pre-vote when it sees a better one. In 100 simulated runs with
7 random crashes under load, all 64 shards had a leader after 435 to 560 ms (median 455 ms).

The ballot lasts 1 s, longer than the election timeout, so that disks with 500 ms syncs can still elect a
leader. That sets the start wait; a fresh simulated cluster serves after 1.2 s.

## What failed

- **Stagger at first start.** The preferred voter's first requests reached servers in their start wait, and
  the second voter campaigned before the retry. The other voters now wait one promise duration longer.
- **Divergence.** A server that was declared lost may return with committed entries that the others lack.
  The first version took any contradiction of the commit index for that case, and replaced the follower's
  state. The simulation hit it in 10 of 20 batches of 50 seeds with no declaration at all: a restarted
  follower accepts a delayed frame whose last index is below its checkpoint. Replacing its log could have
  dropped an acknowledged entry. An election that excludes voters now skips 65,536 terms, and only a
  conflict across such a gap counts.
