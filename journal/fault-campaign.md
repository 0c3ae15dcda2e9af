# Faults on real processes

## Problem

The simulator runs the protocol, but not the sockets, TLS, threads, journal files or RocksDB. An hour of faults on real
processes has to fit in bounded memory and disk, run without privileges, and still give a history that the checker can
decide.

## Decisions

**A new cluster for each round.** The checker needs every mutation since the cluster began and holds them in memory. A
45 s round of `hot-directory` at 400 jobs/s has about 420,000 calls. The cost is that no round sees an old cluster:
deep compactions and the expiry of results after 15 minutes are not reached.

**A TCP relay for partitions.** nftables in a network namespace drops real packets, but needs a package and user
namespaces, which many containers refuse. A server reads its peers' addresses from its own file and connects only to
lower ids, so one relay port for each pair identifies both ends. A blocked direction holds bytes and delivers them
later, as TCP retransmission would. It does not reproduce TCP's backoff or an unanswered SYN. Two threads for each
connection are 240 threads on 16 servers; tests that measure latency without a partition do not use it.

**Several client processes.** SIGSTOP of `fieldlock-bench` stops its writers along with its caches, so it tests little
of P3. The `conflicts` workload runs the simulator's generator in three processes that share the monotonic clock.

**No upper bounds in tests.** "Never early" is asserted against a client that speaks the wire protocol, renews every
20 ms, ignores revokes and computes its own expiry. "Does not wait" is asserted as order: the other calls end while the
chmod is still pending.

**A crash inside a gather.** A gather takes about a millisecond, so a random kill proves nothing. The test blocks one
contributor's traffic to the authority, which keeps both their quorums, and kills only when the authority's counters show
a started gather with missing answers.

**Membership changes beside the other faults.** The `fieldlock cluster` commands block, start servers outside the relay,
and fail when every server is down, after which the change may or may not have committed. The campaign therefore sends
the same call from a thread, with a fixed base version, which makes a resend idempotent. The injector alone starts and
stops processes, so an added server can be killed or wiped while it is a learner. No gap follows a change, so the rate of
the other faults stays the same. Kills are limited only while a dead server awaits its replacement: without a confirmed
quorum, the recovery election waits for that server by design.

## What went wrong

- `rename-storm` with 201 sessions gave 61,912 calls, of which 20,709 had several explanations. The check took over a
  minute and was undecided. With 8 sessions, 4 of 5 rounds were decided, in seconds. The scale of S3 is therefore tested
  by the generator's own verification, and its atomicity by the checker at 8 sessions.
- 11 of the first 19 rounds on 3 and 5 servers were undecided, nearly all of them `conflicts`: an outage makes many
  renames of one file overlap. A later version of the checker decided 5 of the 7 histories that were kept.
- The first gather test unblocked the relay right after the kill. The dead contributor's held answer then arrived, and
  the read took 16 ms instead of an election's 500 ms. It now unblocks after the read.
- The first S1 test had stuck holders on every server. Their expiry would hide a new authority that does not wait for
  its predecessor's grants, so `SoleHolderTest` has exactly one holder.
- A run with 5,000 holders counted 94 elections, which looked like the revoke storm starving heartbeats. The count
  included the set-up on an overloaded machine. Counted from the start of the chmod, a second run had none.

## Planted bugs

Each was compiled into `fieldlockd` alone, and the named tests failed on 3 servers.

| Bug | Caught by |
|---|---|
| The journal does not sync | `DiskErrorTest.NothingIsAcknowledgedWithoutAQuorumOfWorkingDisks/FailedSync` |
| A revoke names the wrong key | All five of `FreshnessTest` |
| A stuck client is released after 3/4 of its lease | `LeaseExpiryTest`, `SoleHolderTest`, `RevokeStormTest` |
| No lease wait after failover | `SoleHolderTest.ChmodWaitsForAGrantOfACrashedAuthority`, and the restart variant |
| No wait for the clients of a restarted server's previous process | `SoleHolderTest.ChmodWaitsForAGrantOfAnAuthorityThatRestartsAtOnce` |
| Unconfirmed votes count | `RecoveryTest.OldDisksLoseNothingWhileTheOnlyCurrentCopiesAreUnreachable` |
| A report of totals is added without subtracting the previous one | `GatherCrashTest`, `CrashUnderLoadTest.KillingAllServersLosesNothing` |

## Results

The first campaigns, on 3, 5 and 16 servers, found no violation and no server that exited by itself. The first 11
rounds with membership changes, on 5 and 6 servers, completed 30 changes and passed, each with a clean scrub.

After a crash, creates in the dead server's shards wait about 1.5 s, not just the 0.5 s of an election, because a new
authority waits out the grants that the dead server may have issued. With 7 of 16 disks lost, the longest wait was 1.9 s
at 2,000 jobs/s. At 10,000 jobs/s it was 19.3, 23.7 and 23.2 s, at load averages from 20 to 74.

The first guess was plain overload from other work. The counters of the third run say more. With 7 servers down, all 64
shards had leaders again within 3 s. Once the 7 restarted, 330 snapshots began within 4 s, the machine had 1 to 2% idle
time, and in 18 s the servers counted 71 slow syncs, 27 lost quorums, 37 transfers and 134 elections. No job completed
for 13 s. Snapshots are limited for each leader, not for each receiver or by rate, and a shard with 7 voters missing needs
all of the other 8. The untried remedies are a limit on concurrent snapshots at the receiver, and slowing snapshots while
syncs are slow. Separate machines would not share the receivers' load, and were not measured.

ThreadSanitizer reported races when a restarted server opened its first table files on two threads. One was in
RocksDB's registry of cache deleters and one in a set of strings, under two different RocksDB mutexes. The registry is a
function-local static, whose guard is invisible in the uninstrumented library; the set is presumed to be one too. Both are
suppressed by name.

## A health check that had become weaker

With membership faults, `is_healthy` began to accept every drained or removed server. A drained server is reported as
such even when it is dead, and the upgrade test no longer noticed a server that was never resumed. The check now needs
every server up, except those whose state the caller names. A drained one must answer, and no change may be in progress.

## File locks

The campaign had no file locks, so only the simulator and a slow script on mounts checked them under faults. The workload `file-locks`
records for each lock the interval that the library promised: from the grant to the latest confirmation's end, or to the start of a
successful unlock. It is a workload of its own, because lock renewals keep sessions busy, which hides the faults of idle ones.

| Planted fault, on 3 servers | Rounds that failed |
|---|---|
| None | 0 of 4; 2 locks were lost and reported |
| A new authority restores the leases but not their locks | 2 of 2, in 20 s of faults each |
| A lease expires after half its duration; faults of clients last 8 to 15 s in 60% of the cases | **0 of 2** |
| The same; one long fault at a time, and a holder keeps its lock while renewals are overdue | 1 of 3, in 30 s each |

The other faults last at most 4 s, and never end a lock lease of 10 s. In the first form, a cut-off holder unlocked before its lease ended, and
long faults could cover all three clients at once. A round still has only about two long faults, and their client must hold a lock.
