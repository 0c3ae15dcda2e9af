# Independent check

An independent check of commit `57ec1bd` by a model that wrote none of the code. It found no violation of a promise.

## Method

A Python harness, which shares no code with the project and is kept outside it, used only `fieldlock cluster` and
`fieldlock batch`. It recorded each request and reply with monotonic times, and checked the record afterwards.

Clusters of 5 servers (f = 2) and 16 servers (f = 7) ran for 210 s each, with the default lease of 1.5 s. They answered
920,000 calls from about 115 concurrent sessions in four `batch` processes, plus short-lived lease holders. Many
mutations had timeouts of 2 to 400 ms, to provoke `retry` and `unknown`. The load average was 64 to 93 on 32 cores.

The 59 faults cycled through: SIGSTOP of f servers; f deleted data directories; SIGKILL of all servers; f data
directories restored from older copies; SIGSTOP and SIGKILL of clients; SIGKILL of f servers; SIGKILL of all with f
deleted data directories; SIGSTOP of one server. Every server was `up` before the next fault.

Each checked value has one writer and only increases. A read must be at least as new as every write or read that ended
before it began, and no newer than the last write that began before it ended.

## Promises and counts

The counts cover both clusters. Every row had 0 violations.

| Promise | Check | Cases |
|---|---|---|
| P1 | An acknowledged create is in the final listing, with its inode | 32,423 |
| P2 | Size, owner and xattr reads are linearizable | 220,644; 218,463 after a write; 149,700 cached |
| P2 | An absent name is not reported after its create | 74,357; 38,043 after the create; 72,181 cached |
| P2 | An ancestor's chmod governs cached paths | 74,029; 38,505 after the chmod; 68,017 cached |
| P2 | An ancestor's rename governs cached paths | 73,794; 38,026 after the rename; 71,632 cached |
| P2, S2 | `file_count` of 64 fragments is between the acknowledged and the started creates | 8,342 |
| P2 | A paged listing has each earlier name once, and no name that never existed | 141 |
| P3 | A chmod waits for a stopped or killed holder | 204 |
| P3 | The same while its authority, its session server or both crash (separate 5-server cluster) | 8 |
| P3 | A resumed holder's first read is fresh | 103 |
| P3 | No two increments under an explicit lock write the same value | 8,021; 68 `lock_lost` replies |
| P4 | Recursive totals are exact after 5 s of quiet, at three levels and in the rename tree | 8 |
| P5 | A create that returned `retry` is absent | 487 |
| P5 | A create of a unique name never returns `EEXIST` | 35,047 |
| P5 | A resent `unknown` mutation returns no error from applying twice | 24,229 |
| P5 | A file that is renamed across directories is seen in one consistent order | 264,770 |
| P5 | It ends with exactly one name | 24 |
| S1 | After one chmod with 5,000 holders, 500 of them stopped, each reads the new mode (separate cluster) | 5,000 |
| S3 | Of two opposing directory renames, with f servers killed, one succeeds and nothing detaches (separate cluster) | 150 pairs |

A chmod behind a stuck holder ended 1.17 to 4.13 s after the holder's last cache hit, with a median of 1.5 s, while
servers failed. The S1 chmod took 1.51 s.

## The checks can fail

Each check rejects a corrupted case in every run. A negative control also falsifies replies before they are recorded
(old values, wrong statuses, missing entries) and omits locks and the chmod. Every check of the two main clusters
failed under it. The resend check did not at a corruption rate of 0.2%, and did at 2%. The three checks on the separate
cluster have only the corrupted case.

The first run, of 75 s, failed because of a harness bug that stopped the xattr writers. It showed no violation in the
other checks, and is not counted above.

## Interface and input

- `cluster start`, `init`, `stop`, `status` and `declare-lost`, every `batch` operation, and `fieldlock-bench` with
  its flags accepted the specified names (`unlink`, `rmdir` and `remove_xattr` were tried on error cases only).
  With 2 of 5 servers gone after a SIGKILL of all, `status` named them,
  reads returned `retry`, and `declare-lost` restored service with the data.
- 13 invalid or extreme requests got `bad_request`, an errno or `retry`, and processing continued.
- 64 reformatted variants of `client.toml` (18), a workload file (26) and a batch file (20) caused no crash and no
  silent misread. The TOML rejections name the line or the key, and the batch rejections are `bad_request` replies.

## Findings

One minor finding: when no server is reachable, `cluster status --json` prints `"lease_ms":0` and
`"failure_tolerance":0`, which a script cannot tell from settings. To reproduce it:

```
fieldlock cluster init --directory demo --hosts 127.0.0.1,127.0.0.1,127.0.0.1
fieldlock cluster status --config demo/client.toml --json
```

## Not checked

- Power loss (SIGKILL keeps the page cache), network partitions, clock drift, membership changes and the mount.
- The exact expiry of a lease, which a client cannot observe. The check requires half a lease after the last cache hit,
  so a slightly early write shows only as a stale cached read.
- Upper limits on time, the 1 s lag of totals, a quiet subtree beside a busy one, a holder that renews without
  releasing, and starvation of other inodes during S1.
- Peak load: each cluster served about 2,000 calls per second. Crashes were not aimed at a gather.

## Final commit `882b4dd`

The unchanged harness ran again on this commit, with 5 and 16 servers. All 41 checks passed and 0 failed, and each still
rejected its corrupted case. They covered 35,302 acknowledged creates and 23,222 resent mutations, and the chmod under
5,000 holders took 1.52 s. The interface and input checks were not repeated.

Two changes to tests were reviewed from their diffs, without running them:

- `135ac97` (totals after 5 s of quiet): the change matches P4, which permits any lag before 5 s. The comparison through
  every server is still exact. The preceding wait can delay it past 5 s if its timeout is longer; that timeout was not
  checked.
- `f30cf4b` (equal symlink targets): no loss of strictness found. Only followed symlinks are merged, and the walk
  depends only on the directory and the target. A repeated pair is a loop that a real walk could also report.
  `Execution::observe` was not reviewed.

## Second check, of commit `c848c96`

Another model that wrote none of the code extended the harness to what had changed since `fbaf155`. It found no violation.
The run took 229 s at a load average of 90 to 175 on 32 cores, and all 103 checks passed on 592,000 calls.

The workload above ran on 5 servers, on 16, and on 5 whose membership changed, under 47 faults. Nine were changes: add,
drain and resume, remove and replace, each while another server was killed; the replacement of a wiped server; and a
rolling restart by `cluster upgrade` to the same build. A separate run of 100 s had 12 servers with f = 1, so that most
pairs share no group and connect on demand; it passed too, and is not in the counts.

| Promise | New check | Cases |
|---|---|---|
| P2 | A create, lookup, listing or unlink has the result of a mode and an owner that were possible during the call. A new file's gid follows the setgid bit | 28,019, against 5,827 concurrent chmods and chowns; 21,742 had one valid result |
| P2 | A new file is cached, then sized and renamed, also in a directory with bursts of creates | 48,798 |
| P2 | A paged listing with sizes, during creates, unlinks and a split | 356 |
| P2, P3 | A cached absent name is created after its authority is killed, while the client is stopped, or its session server is stopped or killed | 12 |
| P2, P3 | A chmod after an eviction or a revocation: no stale cache hit, a wait for a stopped holder, and no later mutation by it | 8 |
| Security | A revocation holds on each server after a SIGKILL of all with one wiped disk | 20 |
| Security | Roles restrict credentials, handles and commands. One session number under two certificates is two lock holders | 21 |
| P5 | A create that returned `retry` is absent, also with throttled servers and 1,500 sessions | 7,180 |
| P1 | Each 60 KB xattr is read back from a server that was wiped, and killed after the first segment of its snapshot | 7,200 |
| Backup | A backup taken during the faults, restored on 3 servers, holds each create that was acknowledged before the start of any that it holds; each renamed file has one name; totals are exact | 70 restores |

The servers' counters show that the new paths ran: 11,210 narrowed replicas, 1,483 denials by a lower bound, 1,326 queued
and 107 refused calls, and 3 resumed snapshots. The first overload workload queued no call, because each session has only
one in flight; listings with a limit of 10,000, which weigh 626 calls each, filled the windows.

On commit `1822574`, with pages of up to 10,000 entries and the 12 servers included, all 132 checks passed in 215 s. An
earlier run on that commit failed in two clusters because their stopped `batch` processes exited. That happened when the
shell that had started the harness ended, which sends SIGHUP to stopped processes; a stopped `sleep` reproduced it. The
harness now starts them in sessions of their own.

### Controls

Three bugs were planted in one build of the server, and a run of 89 s found each.

| Planted bug | Violations |
|---|---|
| A lower bound survives every chmod | 13 permitted calls that the mode denies |
| A new authority ignores the journaled directories of absent names | 77 stale reads under random faults; 5 of the 12 directed cases |
| A mutation that admission control refuses is forwarded too | 10 files whose create returned `retry` |

Falsified replies failed 27 of the 30 checks of one cluster; they do not reach scrub, nor the size and rename of a new file.

### Not checked

Power loss, partitions, clock drift, the mount, fair shares, the values of metrics, an upgrade between two different
builds, and a client that forges its session id, which `batch` cannot send.

## Review of the lower bound

Reading the code found no safety hole. Access is monotonic in the access bits once the owner, group and special bits are
fixed; a bound is narrowed from a leased replica only; the authority records the bits that it sent, which are a superset
of the server's; and a denial is planned again with the exact value. `models/lower_bound.pml` checks the protocol.

## Review of changed tests

This covers every change to an existing test from `fbaf155` to `c848c96`, and four earlier changes.

| Change | Finding |
|---|---|
| `RejectsACertificateOfTheWrongRole` | Weaker: it no longer expected the certificate's name. Restored |
| `DestroyedWriterCancelsItsCallbackAndChangesNothing` | Weaker: its chunk equalled the state, so applying it was invisible. Restored |
| `ANewLeaderReplaysTheLogOverTheStore` | Weaker: it no longer scanned after the replay. A new test does |
| Membership: `shard_count` 13 became 2 | 13 is now valid, but no test had a count that is too large. Added |
| Membership: 5 key files; a certificate of server 1,024 in place of 2 | As strict. The authority's key is now kept, and a server that was added later must be accepted |
| The simulator's fault mix, sizes and cache limits | As strict: faults and sizes were only added, and the allowance for undecided seeds fell from 10% to 4%. New faults dilute the old ones, which the coverage counters bound. They now also require lower bounds |
| The rescripted listing test | As strict: only the scripted replies changed, and the expected entries did not |
| Peer links | An idle connection now closes by design. Traffic in one direction and an unanswered peer are tested instead |
| The mount's differential test | Stricter: it skips fewer calls, and compares a reordered error with root's |
| Preferred shard counts, workloads that cannot be divided, kept permissions, `leases.pml` | As strict: they follow the product and stay exact |
| ThreadSanitizer's `race:^rocksdb::` | **Weaker, and left so.** It matches any frame of either stack, so it also hides a race on a buffer or object that Fieldlock passes to RocksDB. Without it, 3 servers under 48 s of faults gave 5 reports, all between `Version::Unref` and RocksDB's comparator. The narrower suppressions had already proved incomplete; the remedy is an instrumented RocksDB |

The changes to 14 existing test files after `1822574` were reviewed from their diffs by a model that wrote none of them.
None is weaker, and no model changed. `BadInputIssuesAndRevokesNothing` still expects "was not issued", now for a serial
of full length, and also expects a short one to be refused. The renumbering test keeps its 2 shards and adds 1.
`RejectsProtocolViolations` now connects before it sends, and expects the same rejections. The simulator gained the fault
`slow_cpu` and small admission windows in 70% of its seeds; healing ends that fault, its checks and limits are unchanged,
and it requires three more counters. The other changes only add tests.

The whole check was repeated on `105492a`, after the last change to the product, and passed in 221 s.

## Third check, of commit `150393f`

A third model that wrote none of the code added two scenarios for what had changed since `da062f8`. It found no violation.
All 145 checks of 10 clusters passed in 232 s, on 1.7 million calls, at a load average of 85 to 145 on 32 cores.

| Scenario | Promise | New check | Cases |
|---|---|---|---|
| Redirects | P2 | A mode is linearizable while the reader's session moves | 78,372; 40,295 cached |
| | P5 | A create or rename returns no error from applying twice | 63,065 |
| | P1, P4 | Each created file ends with its one expected name, and the total is exact | 45,107 |
| | P5 | A create that returned `retry` is absent | 145 |
| Recalls | P2 | A mode is linearizable while its recall is queued | 178,800; 63,600 cached |
| | P3 | Each chmod of a storm waits for a stopped holder | 240 |

**Redirects.** On 6 servers, 160 sessions without `session_server` wrote into one directory and read cached modes. The
server with the most sessions was throttled before each of 10 faults, which killed or paused one or two servers.
`session.redirected` rose by 1,005, and `fieldlock sessions` showed 243 moves.

**Recalls.** On 5 servers, 120 files that 40 sessions on each of two servers had read were chmodded at once, six times. Those two
servers were paused for 80 ms, so that the recalls arrived together. Servers were killed or paused in three of the storms, and
a client was stopped in two. `session.recalls_deferred` rose by 69. Both scenarios fail if their counter does not rise.

### Controls

Falsified replies failed 26 of the 29 checks of the 5-server workload, and every new P1, P2, P4 and P5 check. They do not reach
the new P3 check. A planted bug, which acknowledges a recall when it is queued, failed that check in 125 of 240 cases on
`de9d37c`. **The P2 check missed that bug**: the stale interval is shorter than the harness needs to send a read.

### Packages, upgrade and mount

| Check | Result |
|---|---|
| `check-package`, and `check-installation` after `scripts/install` from a clone | Both pass, with the wheel |
| Fat LTO objects | No static library is installed. The examples build with GCC 12 against the shared one, and run. The package has 18.3 MB and the wheel 2.3 MB; the stripped `fieldlockd` has 16.3 MB, against 16.2 MB in the second check |
| [Rolling upgrade](figures-0.1-one-machine.md#rolling-upgrade) to this commit with the version 0.1.1, and back | No failed call and no violation, in two runs of each mode. The first pair was starved of CPU, so it was measured again |
| `PromtoolAcceptsTheMetricsAndTheRules`, with Debian's promtool 2.42 | Passes |
| `run-tools` | **Failed** at `stress-ng:dirdeep`, after six programs had passed. The other five stressors and reclamation passed in a second run |

Two `dirdeep` workers "finished prematurely after just 0.53s", with no failed call in the log. The stressor subtracts two
free-inode counts as unsigned numbers, and skips its first `mkdir` if the count rose. The mount reports the count of its data
directory's file system, which other processes shared. On plain ext4 the same warning appeared in 4 of 4 runs beside
an `rm -r`, where `strace` showed the rising count and no `mkdir`, and in 0 of 3 runs without one. Through two mounts with
the data directory on a tmpfs of its own, 3 of 3 runs passed. The failing run itself was not traced. The test is unchanged.

### Not checked

Relays and rounds, which need over 32 servers; the window for floods; writers that reserve inodes behind explicit locks; and the
memory bounds. The harness does not assert that the filter of absent names was used. Power loss, partitions and clock drift
remain outside it.

All ten scenarios passed again on `5ced838`, after the last change to the product.

## Check of the fixes in 0.2.0

A reviewer who wrote none of the fixes tried other inputs of each kind of fault on real servers: one run each, at a load
average of about 80 on 32 cores. "Old data" was written by release 0.1.0 and then killed with SIGKILL.

| Kind | Inputs | Result |
|---|---|---|
| Damage | Old data of 60,000 names. In turn: tables zeroed in part or truncated under a running server; a table deleted, swapped, truncated or emptied; half a manifest; an empty `CURRENT`; no store; no journal | Each listing was complete, each server rebuilt itself, and the scrub after that was clean |
| Stored results | 640,000 retained results in old data, then splits and `rm -r`; 5,000 links of one file; 8,192 locks; a restart | Serving after 1.9 s, and no failed probe |
| Memory | 20,000 concurrent `listxattr` of 323 long names; 65,536 `readlink` of 4,000 bytes; 300 listings with all groups | At most 530 MiB |
| Links | 3 and 5 servers: a cut; a disk wiped during it; a cut that moves; only large packets lost; 50% loss; a cut and two of five servers killed | No failed call, the slowest 1.41 s, exact totals |
| Abandoned requests | 30 shared and exclusive waiters under SIGKILL, SIGINT and SIGSTOP; 1,500 renames with timeouts of 1 s | **Under SIGSTOP a chown timed out after 30 s.** [Fixed](abandoned-requests.md): 3.0 s |
| Replaced names | Directories, symlinks and files; `stat`, `listdir`, totals, `readlink`, `listxattr`, `utime` | At most 0.57 s. **Python's `listdir` raised `ESTALE`.** Fixed |
| Full disks | Long names on 1 server and on 3 unequal disks, with a restart while full; disks that 0.1.0 had filled until it aborted | `ENOSPC`; `rm -r` succeeded, and a create at most 10.2 s later |
| Deep trees | An old chain of 2,040 levels; a file on each level; a killed server; moves; 8,000 levels of 200-byte names | Totals exact within 0.81 s. `rm -r` of 8,000 levels took 27 MiB but 136 s |
| Exit | Daemon threads in batches, listings, locks, connects and closes; `close`, `sys.exit` and `fork` | 100 of 100 clean exits |
| Tools | Invalid fragment and server counts; control characters in four more arguments; `declare-lost` for live, stalled and absent servers | Right messages. The table of `status` says `down` for a stalled server, and the text below it says stalled |

Not tried: `drain`, eviction, the descriptor limit, certificate renewal, the package's notices, and the C++ exit.

Two known gaps were closed. A snapshot's sender [counts its rows twice](store-damage.md#completeness). `restart.pml` has corrupt
disks, and finds two leaders in one term if rebuilding voters count toward a recovery election.

A valid table block at the wrong offset remains. As a shard's first block, it ended a scan without an error, which a snapshot
now detects. As a middle block, it fails an assertion of RocksDB. As the last block, it hides the same rows from both scans.

### Changed tests

| Change | Finding |
|---|---|
| `DiskErrorTest`, a minority of full disks | It expects a wait and a clean stop where it expected an abort, as the product now must. The test without a quorum is unchanged. Nothing in it covered the repeated write, so `AWriteThatWaitedForSpaceIsDurable` was added |
| `DropsATornFinalBatchAndContinues` | As strict. It resets the mark that a torn batch never writes, and the old input must now be reported as damage |
| `ResultTableTest` | As strict, and it also counts rows. The two tests of handovers went with them; the tests of sources and of prepared handovers cover floors and the expired epoch. It uses a limit of 600 rows instead of the default |
| `PendingMutationHoldsFloorWhileItExists` | As strict: it expects the exact retained range |
| The simulator's configuration | As strict: ranges were only added. Fewer seeds have one shard for each server |
| Its fault injector, and that of `random_faults_test` | Stricter: a disk counts as current once its server is up, and links stay cut |
| Expired results in a fifth of the seeds | **Weaker there, and [restored later](#expired-results-in-the-simulator):** any mutation may report an expired result. Allowing that only for the workload's resends failed 1 of 400 seeds, where the library itself resent across an election. A second application still fails the history check, and the other seeds allow nothing |
| A simulated rename that its recall policy refused | Checked as `retry`, so it must have no effect |
| The history checker | Stricter: an unchecked audit fails. The step limit and the allowance for undecided seeds are unchanged; one seed [exceeded that limit](history-checker.md#abandoned-renames) |
| `totals.pml` | The earlier variants keep their steps |
| The differential tests | Stricter: both exemptions of the mount are gone |
| `BlockedRequestsDoNotStopOthers`, the import of a FIFO, `StartupTest`, `ShardStateTest`, `TwoPhaseCommitTest` | As strict; they follow the product |

## Fourth check, of commit `e786d44`

A model that wrote none of the code checked the one-round commit, batched renames, event loops, stems, path resolution, detours,
the result table, the mount's write path and file locks. Its recorder and checker are new, and are kept outside the project. They use
`fieldlock batch` and system calls on two mounts. **It found no violation** in 823,364 calls, of which 55,763 were resent after `unknown`.

### Faults

Five clusters ran for 4 minutes in all, each in its own network namespace, at a load average of about 100 on 32 cores. Three in ten
mutations had timeouts of 1 to 300 ms. Except on the small disks, `fieldlock-bench` added 2,000 or 3,000 files a second, and exited with 0.

| Servers | Session and shard loops | Faults |
|---|---|---|
| 16 | 2 and 2 | 14: 7 servers killed, paused, partitioned, or returned with old or empty disks; all killed, also with 7 empty disks; 14 cut links and a kill; damaged tables; short pauses; quick restarts; a killed mount; both directed faults |
| 5 | 0 to 4 and 0 to 3, drawn at each start | 17: the same kinds, 8% packet loss, cuts of 100 to 300 ms, and a mount paused for 12 s |
| 3, each on a tmpfs of 512 MiB | 2 and 2 | 6: one disk full; all full; all full and killed; a kill; a cut; a killed mount |
| 3 | 3 and 3 | 6, half of them missing prepares |
| 5 | 2 and 2 | None, for the time limits |

Two faults are directed. For **missing prepares**, a server's links to f others are cut, and it is killed or paused within 300 ms.
For **late prepares**, the links between a directory's fragments are cut, renames start, and a chmod that denies them is acknowledged
before the links return. In every cluster one client was repeatedly cut off or paused. Each run ended with a listing of the
whole tree, a SIGKILL of all servers, a second listing and a scrub. No server exited by itself, and every resend reached a definite result.

The counters show at least 121,000 one-round commits and 1,900 rename batches. Successors resolved at least 216 staged transactions as
committed and 108 as aborted.

### Promises and counts

| Promise | Check | Cases |
|---|---|---|
| P1, P5 | In both final listings a file has its expected name, inode and size. An abandoned rename leaves one name, and a refused create none | 175,788 |
| P2 | Another session sees a rename, exchange or unlink at once | 91,680 |
| P2 | Sizes and owners are linearizable | 53,727 |
| P2, P5 | A file that keeps moving across shards is seen in one order | 93,240 |
| P2, P5 | Renames of 20 sessions onto two names have one order that explains 16,688 reads. The source is absent once the target shows it, and the replaced inode is gone | 21,125 |
| P2 | A create, rename or unlink in a hot directory follows a mode that was possible during the call | 57,863 |
| P2 | No name changes after a denying chmod is acknowledged | 4,578 |
| P2 | An ancestor's chmod or rename governs a new path of 11 components, cold or cached | 13,536; 17,208 |
| P2, S2 | File and byte counts are exact after a change, constant under renames, and otherwise between the acknowledged and the started changes | 42,345 |
| P2 | A paged listing has each lasting name once | 167 |
| P3 | A cut-off or paused holder never reads the old value after the write | 6,261 |
| P3 | No two increments under an explicit lock write the same value | 3,179 |
| P4 | Totals equal a recount after 5 s of quiet, and after the last crash | 9,892 |
| P5 | A mutation, resent or not, has its expected result | 280,409 |
| S3 | Of opposing directory renames, or of four `no_replace` renames, exactly one succeeds | 1,276 |
| Mount | A closed append is in the file once, and whole | 11,272 |
| Mount | A replaced file is whole and current on the other mount; a scan shows the last chown | 9,601; 3,873 |
| File locks | No two increments under `flock` or a POSIX lock write the same value | 4,984 |

The paused mount lost no lock in that run. In a further one of 147,782 calls it lost four, each with `EIO`, and no increment was repeated.

Without faults, a chown behind a cut-off or paused holder took at most 1.34 s, and totals 40 levels up trailed by at most 0.5 s. With
faults that chown took at most 4.8 s. The longest call of the library, 8.0 s, was a replacing rename that was resent 10 times across a partition of 4.5 s.

Earlier runs on `31ebce2`, `c71c994` and `d948e93`, of 2.2 million calls, found no violation either. **They missed a real one.** An exchange
within one directory changed its counts for a moment, which `e786d44` fixes; the harness exchanged only across directories.
The added check fails 7 times on `d948e93`, and passes on the last two clusters of the table.

### Controls

With falsified replies, all 28 checks fail. Three bugs were also planted in the participant of `c71c994`:

| Planted bug | Violations |
|---|---|
| A missing prepare is reported as prepared | Thousands, and the servers abort |
| A gather waits for no prepared transaction | 114 of 1,542 exact counts |
| The directory's mode is not checked again | **None under random faults**, in two runs. Late prepares were added for it, and give 70 of 597 |

### Not checked

Power loss, clock drift, network delay (the kernel has no `netem`), peak load, S1's 5,000 holders, S3's hundreds of renames, a holder that
renews without releasing, a quiet subtree beside a busy one, the dropping of queued requests, expired results, membership changes, shared
mappings and byte ranges. The exact expiry of a lease shows only as a stale read.

### Changed tests

This covers `866e2b9` to `e786d44`, and two earlier changes.

| Change | Finding |
|---|---|
| The simulated reader of `WriteLock` skips an invalid tail | Weaker. It matches the mount, but the suite then passed without the authority's own check of the tail. `ASizeIsRecoveredOnlyFromAValidTail` was added, and fails without it |
| File lock waiters arrive 2 s apart instead of 0.1 s | Weaker. Clock drift justifies it, but it also hides any other error below 2 s. A variant with 0.1 s and no drift was added, and passes |
| `SqliteOnMounts` killed only the authority, and restarted nothing | Weaker. It again kills and restarts each server, the authority first |
| `TimedOutRenamesApplyOnlyWhenTheyAreResent` | As strict. All 8 sources must still exist. It resends the first rename that ended with `unknown`, and requires one |
| `ReplacedNameScenario` | As strict: the same bounds on more requests. A stat of a file must now reach another counter, and mutations must still reserve the name |
| `StoredResultsTest` | As strict: only a read before the fault changed |
| `TwoPhaseCommitTest`, `parallel_commit.pml` | Stricter: `undecided` is still required without a lease, and cases were added |
| `ControlledCluster` sets loop counts | The same assertions. These real-process fault tests no longer run servers with a single loop; the simulator does |
| `FullDiskTest` | Stricter: its servers must stop at the end |
| The simulator's faults, options and requests | As strict: no check or limit changed, and more counters are required. Two new faults dilute the others. Workers of their own replace the random renames onto one name |
| `DeepTree`, `TemporaryNameTest`, `SimulatedAdmission`, `LockTableTest`, `CommitCrashTest`, `StagedRenameTest` | As strict or stricter |
| The history checker and the differential test | As strict: their new exemptions apply only to exchanges |
| `RelayTest`, `AdmissionTest`, `ReadTest`, `Codec` | Not fault tests. Their constants follow the product, and stay exact |
| `ScanPredictorTest` | Not a fault test. It allows a repeated prediction, as the product now makes them, and one case bounds their count |
| `PollPacerSpinTest`; the refusal of locks on a mount | Removed with that behaviour |

## Expired results in the simulator

A fifth of the seeds had small limits for stored results, and accepted an expired result from any call, also on the healed
cluster. That was weaker than 0.1.0, where every call there needed an answer. Every seed now has the default limits, and an
expired result fails it in either phase.

The small limits are an additional run, `--small-result-limits`, with its own test and counters. The earlier attempt at a narrow
exemption asked who had resent the mutation, which says nothing: the library and the router resend too. The exemption now
asks whether a limit was exceeded, from the mutation's request epoch and sequence number (`can_result_expire`). Each of the
three limits is small alone in some seeds, so that one cannot hide a fault of another.

## Fifth check

A model that had written none of the code checked the changes since `feb468f`, with a new recorder and checker that are kept outside the
project. **It found two faults of the mount**, and fixed them itself, so no other model has reviewed those fixes. It found none in the servers or the library.

### Method

About 100 sessions of `fieldlock batch`, and 42 threads on three mounts, record each call with its times. A quarter of the library's mutations have timeouts
of 1 to 200 ms, and are resent after `unknown`. The checker searches for a linearization of each object's calls, which end with two listings of the whole tree:
one after 5 s of quiet, and one after a SIGKILL of all servers. A scrub follows.

A run has 22 s of load on 3, 5 or 16 servers, each in its own network namespace. They have one loop, or 2 session and 2 shard loops, or counts drawn at each start.
One run uses the disk, and the others tmpfs. The faults are:

- f servers killed, paused, partitioned in one or both directions, or restarted with empty or old disks; all killed, also with f empty disks.
- Links cut for 4.5 s in one or both directions; 8% packet loss; clients cut from f servers; replies lost before their servers die.
- Flipped bits in each table of f servers, or valid blocks copied over others of their size.
- f or all disks full, also with a kill; 150,000 more files a second offered for 2 s.
- A client with grants paused or cut off, also while servers die; a mount killed, or paused for 2.5 or 11.5 s.

### Faults found

Ten runs of `3c8c552`, with 1,865,211 calls and 43 faults, gave the first two rows. The same ten configurations with both fixes gave no violation in 1,688,915 calls.
Testing the fixes gave the other two rows. Eleven runs of `6e2632a` gave no violation in 1,703,782 calls, and eleven of `30aff5a` none in 1,855,147. None needs an injected fault.

| Fault | Cause | Fix |
|---|---|---|
| **21 of 91,401 appended lines were lost**, in 5 runs | An `RWF_APPEND` overwrote them. [`KernelSize`](mount-appends.md#what-the-kernel-permits) gave a written size no time, so the first report after the close dropped it. But the kernel discards a report whose request overlapped that write, and the append then looked like an overwrite | Only a thread's second report expires a written size. An expired size still makes the mount read the caller's arguments, so only a caller whose arguments are unreadable depends on the assumption about time |
| **Two mounts renamed A to B, and both succeeded**; 86 groups of names had no linearization | The kernel looked A up before the other rename and B after it, and took them for hard links. Earlier checks raced renames only through the library | [The mount looks A up again](../docs/design/mount-creates.md#a-source-that-moves-during-a-rename). A mount for one user still has the fault |
| The loser of two equal renames of a directory waited 2 s | The mount tried to move the dentry under the rename's own lock | It skips that in a rename's permission checks |
| An append through `io_uring` starved; its test took from 11 s to over 100 s | Since `4c4d643`, the write lock moved on between a refused write and its repeat | A refusal keeps the lock for up to 10 ms. The test takes 4.2 to 4.7 s |

A `read` that overlapped an append returned zeros in place of that append's bytes, once in each set of runs. Close-to-open consistency allows that, so the checker now only counts it, and
[limits.md](../docs/reference/limits.md#writes-through-a-mount) states it. The checker also accepts `EEXIST` from a mount's `RENAME_NOREPLACE` whose target existed although its source no longer did,
because the kernel looks them up in turn.

### Promises and counts

On commit `a4261eb`, 11 runs with 42 faults gave **no violation** in 695,351 calls, of which 28,744 were resent.
During the 5 cuts of links, no call waited over 2.74 s, against a limit of 3 s; that omits calls on contended locks, and listings.

| Promise | Check | Cases |
|---|---|---|
| P1, P2, P5 | A file's create, size, rename and unlink, the reads of others and both final listings have a linearization | 179,493; on mounts 71,544 |
| P2, P5 | So have the racing creates, unlinks, renames, exchanges and stats of four names | 55,046; with mounts 33,669 |
| P2, P3 | So have a size, an owner and an xattr, also for a paused or cut-off holder | 287,483; 206,580 cached |
| P2 | A create follows its ancestor's chmod, and its ancestor's exchange | 54,741; 19,046 |
| P5 | A mutation below such an ancestor applies once, and never after an error or `retry` | 60,146 |
| P2, S2 | File and byte counts are between the acknowledged and the started changes | 83,682; 10,506 exact |
| P2 | A paged listing has each lasting name once, and no absent name | 156 |
| P3 | No two increments under an explicit lock write the same value | 3,973 |
| P4 | Direct and recursive totals equal a recount in both final listings | 8,004 |
| S3 | Of two opposing directory renames, exactly one succeeds | 847 |
| Mount | A closed append is in the file once, whole and in order, with `O_APPEND` or `RWF_APPEND` | 26,485 |
| Mount | Another mount sees a closed file's bytes, and a directory's link count | 8,495; 3,578 |
| File locks | No two increments under `flock`, or under POSIX and OFD locks, write the same value | 2,339; 2,446 |

### Controls

Each of 22 falsified records, one for each check, failed that check. Four bugs were also planted in the server, and one run of 11 s found each:

| Planted bug | Violations |
|---|---|
| A void request ignores a stored result | 14 of 5,059 chained mutations |
| A revoke waits for half a lease | 13 of 24 registers |
| A snapshot of the counters omits an applied transaction | 141 of 14,320 counts |
| A mutation is answered before its commit | 2,491, in 7 checks |

### Long waits

The runs of `a4261eb` shared 32 cores with other work, at a load average of 67 to 116, so fewer calls and faults fitted into them. Within a partition, a call then waited
4.31 s, and within one-way partitions 2.97 and 3.43 s; time after a fault's end is not counted. In the earlier sets, a cut link delayed no call by over 0.83 s, and:

- **A one-way partition of 2 of 5 servers twice exceeded the limit of 3 s for cut links**, with 3.24 and 3.26 s. Both began 1 s after a mount was killed and 2.5 s after a pause of servers; the cause is
  not isolated. Eight others took 2.21 to 2.74 s. No detour exists then, so calls wait for an election and a lease. Partitions in both directions took at most 2.28 s.
- A killed mount's file lock lasted 23 s, because three further faults changed leaders, and [each change starts its lease again](../docs/reference/file-locks.md#failures).

### Not checked

Power loss, clock drift, network delay, membership changes, expired results, S1's 5,000 holders, S3's hundreds of renames, a holder that renews without releasing, the lag of totals
under load, shared mappings, `io_uring`, and mounts or their callers other than root. The tables were small, so a server found their damage at its start, and not in a later read.

### Changed tests

This covers `feb468f` to `30aff5a`, after which only formatting changed before `a4261eb`. Nothing had to be restored.

| Change | Finding |
|---|---|
| [Expired results](#expired-results-in-the-simulator), `dea07f7` | Stricter than `ef3157b`. The same 450 seeds have the default limits and no exemption, and an expired result now also fails during the faults. Each counter that left their list is required of the 120 additional seeds |
| The history checker, `9ebedee` | As strict. Of 2,388 falsified histories of the simulator, the old checker rejected 984, and the new one rejected all of those |
| The tests of flood marks and of `UnloadedLatency`, `e566ffd` | Removed with their subjects. `RefusesOnlyTheUserWhoFloods` keeps its bounds, and now also allows no election |
| `BacklogPacerTest` | Removed with its subject. `WorkQueueTest` and `DropsAMutationWhoseTimeoutPassesInTheQueue` cover slices and timeouts |
| `RecallQueueTest`, `PacingTest`, `BalancerTest`, `WorkQueueTest`, `LeaderBalanceTest` | As strict: their constants follow the product, and stay exact |
| `TwoPhaseCommitTest` | As strict. A gather now returns a link's exact count where it waited, and must still wait for a move |
| The mount fixture's check of diagnostics | As strict: only the new tests of `io_uring` allow one, by its prefix |
| The campaign, the mount's fault model, the differential test's generator, the simulator's event queue | No check or limit changed; cases were added |
| `KernelSizeTest` | The same expectations, where a forgotten size is now an expired one, and three more tests |
| `NeitherAnOpenNorAnInotifyWatcherIsAheadOfTheCommit` | As strict. A watched directory defers no create any more, and a new test keeps the deferred case of the `open` |
| `models/` | Only `chained_mutation.pml` is new |

## Sixth check

A model that had written none of the code checked `5d4294d` to `61f73f4` with a new recorder and checker, which are kept outside the project. It fixed nothing itself.
**It found two faults of the mount**, which are fixed. It found no wrong answer of the servers or the library.

### Method

About 140 sessions of `fieldlock batch`, and 50 threads on three mounts, record each call with its times. The mounts are root's, or those of uid 1000. A quarter of the library's
mutations have timeouts of 1 to 200 ms, and are resent after `unknown`. The checker searches for a linearization of each group of five names in two fragmented directories, together with
the link counts, sizes and modes of their inodes. Each record ends with two listings of the whole tree, after 5 s of quiet and after a crash of all servers, and with a scrub.

A run has 20 to 75 s of load on 3 to 16 servers, each with its own network namespace and file system. They have one loop, or 2 session and 2 shard loops, or counts drawn at each start. The faults are:

- f servers killed, paused, partitioned in one or both directions, or restarted with empty disks; all killed; links cut or reset; 6% packet loss; lost replies; clients cut from f servers.
- f old disks, while the only current server is cut off.
- **Power loss** of all servers: each ext4 image is shut down without a flush, and mounted again.
- Flipped bits, copied pages or truncation in the tables of f **running** servers. All 8 such servers of the final runs found the damage by themselves, before any scrub.
- f or all disks full, also with a kill; a burst from 400 more sessions, with a kill.
- Adding, draining, replacing and removing a server, each with a kill.
- A client with grants paused or cut off; a mount killed, or paused for 2.5 or 11.5 s; mounts with a timeout of 400 ms.

### Faults found

None of these needs an injected fault.

| Fault | Evidence | State |
|---|---|---|
| **A directory that another client had moved gave `ESTALE` by its new path**, while unrelated renames ran on the mount | 8 of 40 stats on `5d4294d`; 134 of 1,718 calls below an ancestor that is exchanged every 20 to 600 ms | Fixed by `e064ac2` and `f56b777`: 0 of 40. Six calls of the final runs still failed, each while a further exchange ran |
| **Such a lookup waited 2 s for itself.** After `e064ac2`, all renames of that mount waited with it | 30 times in 42 s | Fixed by `f56b777` |
| Two equal renames both succeeded on mounts for one user, as was documented | 11 and 13 times in two runs | Fixed by `e064ac2`: 0 in the final runs |
| `check-history` rejected a valid history, which the simulator's seed 498 had produced | A valid order exists, and the history passed with a narrower interval of one rename | Fixed by `27ceb12` |

The checker only counts `ESTALE` of a racing call on a mount, as a call that changed nothing. One rename of a file gave it in the final runs, on a mount by root; `limits.md` does not list that case.
It also accepts `EIO` from a reader of a mapped file while a write-back of that file times out on the same mount, which happened twice.

### Promises and counts

On commit `61f73f4`, 14 runs with 141 faults gave **no violation** in 4,207,091 calls, of which 423,091 were on mounts and 121,830 were resent. The load average was 62 to 113 on 32 cores.

| Promise | Check | Cases |
|---|---|---|
| P1, P2, P5 | A file's create, size and rename across shards, the stats, links, renames and unlinks that follow, and both final listings have a linearization | 2,278,490 |
| P2, P5 | So have racing creates, links, unlinks, renames, exchanges, chmods and stats | 509,113 |
| P2, P3 | A size, an owner and an xattr are never stale, also for a paused or cut-off holder | 1,024,372; 365,725 cached |
| P2 | A stat or a create follows its ancestor's chmod; its ancestor's exchange | 110,532; 130,828 |
| P5 | A create below such an ancestor applies once, and never after an error or `retry` | 60,587 |
| P2, P5 | A sole writer's mutation has its expected result; so has the next stat, by any of its clients | 330,553; 141,675 |
| P2, S2 | File and byte counts are between the acknowledged and the started changes | 220,201; 109,783 exact |
| P2 | A listing has each lasting name once, and no absent name | 2,515 |
| P1 | An uncached xattr is right, also beside damaged tables | 36,901 |
| P3 | No two increments under an explicit lock write the same value | 16,537 |
| P4 | Totals equal a recount in both final listings; those of a quiet subtree, 30 levels up, are exact within 5 s | 33,628; 2,720 |
| S3 | Exactly one succeeds of opposing directory renames; of equal renames; of an `rmdir` and a rename into that directory | 7,661; 7,651; 7,630 |
| Scrub | A cut under load and faults, or the final one, has no problem | 174 |
| Mount | A closed append is in the file once, whole and in order | 17,900 |
| Mount | An `open` sees a replaced file; a rewritten one beside open readers; each mount's bytes of a shared mapping | 13,249; 3,876; 39,750 |
| File locks | No two increments under `flock`, or under POSIX and OFD ranges, write the same value | 15,537 |

The servers' counters show 6,127 redirects and 284 last-agent unlinks since their last restarts, in 12 of these runs. An earlier build that always used a last agent passed 341,505 calls under 19 faults.

### Controls

Each of 49 falsifications of a passing record, which cover all 28 checks, was rejected in 5 of 5 trials. Three bugs were also planted:

| Planted bug | Violations |
|---|---|
| A read does not wait for a prepared transaction | 277, in 4 checks |
| The journal is not synced | 1,297, in 11 checks, after power losses |
| A client doubles its lease | **None at first.** A session that misses its cache leaves its silent server and drops the cache. Sessions that read only one key were added, and gave 436 |

Some servers found damage after a power loss. They were exactly those whose old disks the harness had just restored, without a sync. With that sync, none did in 7 power losses.

### Long waits

These are the longest waits of a library call within a fault, on 5 and 16 servers. Calls that queue for an explicit lock are omitted.

| Fault | Count | Longest wait | A write behind a dead client's lock |
|---|---|---|---|
| One link cut or reset, in one or both directions | 14 | 0.51 to 0.87 s | 1.53 to 2.03 s |
| f servers partitioned in both directions | 5 | 1.99 to 2.29 s | 1.90 and **3.41 s** |
| They receive nothing | 6 | 1.67 to 2.34 s | **3.33 and 3.36 s** |
| They cannot send | 5 | 2.32 to 2.40 s | **3.74 and 3.79 s** |

The last column is a separate run. One cut link meets its limit of 3 s. Two causes lengthen a partition, and neither is changed:

- **Two leases run in series.** `WriteBarrier::clear` waits for the recovery of grants before it recalls a write lock or starts to break an explicit lock. A write behind a dead holder thus takes an election and two
  leases, which P3 allows; on `5d4294d` that took up to 4.45 s. It explains the one wait over 3 s within a partition under load, and fits the fifth check's waits just after a killed mount. That check's 4.31 s had no recorded cause.
- **A server counts a peer for one lease after its last frame** (`is_connected_to_quorum`), although Raft steps down after 0.6 s. If only its output is cut, frames keep arriving for a while. Its sessions then
  stayed for up to 2.9 s on `5d4294d`. This cause comes from reading the code and the logs.

Some writes waited up to 3.35 s when a server was killed during a removal, while the logs showed the recovery of grants after successive changes of leader.

### Not checked

Clock drift, network delay (the kernel has no `netem`), a disk that loses or tears synced writes, a data directory on NFS, other kernels, peak load, expired results, S1's 5,000 holders, S3's hundreds of renames
(the bursts are checked only by totals and scrubs), a holder that renews without releasing, the limit of 1 s on totals, backups, upgrades, `io_uring`, `inotify`, callers in another PID namespace, shared file locks, and the order of lock waiters.
The exact expiry of a lease shows only as a stale read.

### Changed tests

This covers `767029b`, and `647d971` to `c9624ce`. Nothing had to be restored.

| Change | Finding |
|---|---|
| `AFileTakesTwoCallsAndItsRenameTwoMore` | `5d4294d` was weaker: one of up to 400 runs had to have the count, instead of one of 20. Since `e064ac2` it is stricter than both: every run must, apart from a bounded number of polls |
| `can_result_expire`, `c9624ce` | **Wider**, for an eviction of a mutation that was refused and sent again, and only with small limits. That matches the product, whose answer is a safe `unknown`. It was not replayed on the build whose seed failed |
| The simulator's new workers and options, `97f29b8` | No check changed, and three more counters are required. They change the run of existing seeds |
| The history checker, `27ceb12` | As strict. Of 1,200 falsified histories, the old and the new checker rejected the same 1,104 |
| ThreadSanitizer omits eight suites, `49c97ed` | Only `simulation_test` mentions threads, and its run under that sanitizer was already omitted. Four checks of the newer clang-tidy are off |
| `AScanThatEndsEarlyWithoutAnErrorIsDamage` | As strict: its damage now precedes the checksums, and `TableDamageTest` covers tables without them |
| `BalancerTest` | Its cases of a redirect by delay alone went with that behaviour, and one now forbids it. Not a fault test |
| `CompressesRepetitiveValuesAndRejectsTruncation` | It requires a ratio of 4 instead of 100, because the product now limits the ratio to 16. A new test checks that limit |
| `MountRaces`, `MountAppends`, `FindsADirectoryThatWasMovedElsewhereBesideStreamsOfChanges`, `compare_system_calls.py`, `SeriesTest`, `StagedUnlinkTest`, `RowCacheTest`, `RemoteInodeTest` | Stricter |
| `WorkQueueTest`, `AdmissionTest`, `PacingTest`, `TwoPhaseCommitTest`, `MountBenchmark` | The same expectations, with new interfaces or formatting |
| `ALookupOfAnExchangedDirectoryDoesNotWaitForItself` | New. It compares the fastest of five lookups with 2 s, so it is a timed test with a wide margin |
| `767029b` | It changed no test. No fault found by reading |

## Seventh check

A model that had written none of the code checked `a968cac` with a new recorder and checker, which are kept outside the project. In 13 runs on 3 to 16 servers, 81 faults gave **no violation** in
2,661,667 calls, of which 368,289 were on mounts and 67,778 were resent. The load average was 89 to 489 on 32 cores.

About 300 sessions of `fieldlock batch`, two mounts by root and one for a single user record each call with its times. Each server has its own tmpfs and, in all runs but one, its own network namespace.

| Promise | Check | Cases |
|---|---|---|
| P1 to P3 | A size, an owner, an xattr, a name that renames replace, and an ancestor's chmod or exchange are linearizable | 846,935; 157,508 cached |
| P2, P5 | A mutation has its expected result, also when resent; so has the next stat by another client | 614,245; 150,282 |
| P2, S2 | Statistics are between the acknowledged and the started changes; a listing has each lasting name once | 43,166; 318 |
| P1, P5 | The listings before and after a crash of all servers have each acknowledged name, and no refused one | 1,613,348 |
| P3 | No two increments write the same value under an explicit lock; under `flock` | 11,800; 11,626 |
| P4 | Totals are exact 5 s after a change or a fault; they equal a final recount | 10,270; 29,152 |
| S3 | One of two conflicting changes of directories succeeds; bursts of 200 exchanges lose no inode | 7,586; 26 listings |
| Mount | `stat`, `open` and `getxattr` are linearizable and never fail, also beside another client's replacing renames | 246,352 |
| Mount | Appends are whole and ordered; concurrent exchanges succeed, and their number matches the final names | 38,958; 33,440 |

Each of 30 falsifications was rejected in two records. On a build before `2da6cb8`, the checker also found the `ESTALE` which that commit fixes.
For the new range filters, a directory grew to 1,640,000 files with small caches, and all 1,620,000 repeated creates gave `EEXIST`. No counter confirms that a filter was replaced.

**One limit was undocumented.** On mounts by root, 14 of 7,290 exchanges of directories between parents gave `ESTALE` beside such exchanges elsewhere. `limits.md` now lists that case.
So did 9 of 10,028 stats and opens of those directories. The checker only counts these. With the mount's sources of `f4262de`, 1 of 1,777 exchanges and one stat or open still failed,
and 327,475 calls had no violation. With those of `14f6f1b`, 153,309 calls had neither.

### Longest waits

These are the longest waits of a writer's library call. The waits above a load average of 130 were not analysed. The 8.04 s are one rename on 16 servers, which began as a partition ended and lasted into the next fault.

| Fault | Count | Load average up to 130 | Above 130 |
|---|---|---|---|
| f servers killed, paused or emptied | 18 | 1.75 s | 4.98 s |
| All servers killed | 5 | 2.13 s | 3.95 s |
| f old disks, with the current servers paused for over 4 s | 8 | 7.37 s | 6.93 s |
| f servers partitioned in one or both directions | 12 | 2.87 s | **8.04 s** |
| One link cut | 4 | 0.59 s | 0.59 s |
| Damaged tables on f servers | 9 | 2.49 s | **8.04 s** |
| f or all disks full | 7 | 0.26 s | 0.65 s |
| One user's 2,400 further sessions; the same with f servers killed | 4; 4 | 0.76 s; 2.61 s | 1.07 s; 4.11 s |
| A client paused or cut off, or a mount paused | 10 | 1.51 s | 1.40 s |

Not checked: power loss, clock drift, network delay, membership changes, killed mounts, peak load, S1's 5,000 holders, the limit of 1 s on totals, and the batching of a backlog, which `batch` cannot build.

### Changed tests

This covers `10085fa` to `14f6f1b`. Reading the changes found no bug, and missed the one that `14f6f1b` fixes.

| Change | Finding |
|---|---|
| The history checker, `6f6acfe` | As strict. Its predicted count was exact in 17,002 searches, of which 8 merged walks. None of 22 skipped searches finished when it was forced to run. `SymlinkCycleNeedsFewSteps` fails both expectations without the change |
| `ListingsBeyondTheBudgetOfASessionWaitAndSucceed`, `aa205a5` | **Weaker**: any of repeated bursts may reach the budget, instead of the first. By reading, it still fails if no listing ever waits |
| `FullFilterIsReplacedByALargerOne` | Its two successors cover the old case at saturation, and keys stored during a replacement |
| `CallSiteTest` | One expectation follows the changed behaviour, and two were added |
| `scripts/measure-overload` | The generator no longer uses the last core, so its figures are not comparable with earlier ones |

## Changed tests of 0.4.0

The changes to tests, scripts and the history checker since 0.3.0 were reviewed by a model that wrote none of these changes.

| Change | Finding |
|---|---|
| `AServerThatMissedARevocationServesItsHolderNothing` | **Weaker, restored.** The library no longer sends a mutation to such a server, so the authority's refusal was untested. The test now also sends a raw chmod, and fails if that refusal is removed |
| A superseded process exits in the simulator | **Weaker, restored.** The end of the faults would restart a server that had wrongly exited. Such an exit now fails every run that has no second process |
| The mount's fault model | Stricter beside a fault. **Restored:** a short append again needs a fault, or a duration of a quarter of a lease. **Wider:** `EIO` for a read beside a truncation needs no fault, as in `limits.md`; so does `ESTALE` for `io_uring`, which is new |
| The mount fixture's list of content files | **Weaker, restored.** It skipped every directory that is no bucket, and now skips only `tokens` |
| `FileNameTable`, `DataDirectoryTest.StartsWithoutRecordsIfAnyPartIsMissing` | Each had lost one case: the names of a file with a reference left, and a missing `identity`. Both are back |
| Close wall clocks in even seeds | They add a check, but only odd seeds still start with offsets above 25 s |
| `damage_in_adjacent_shards_stops_shard` | Its flipped bit is now corrected, so it loses no shard. It also passed with an inverted byte, and `damage_on_two_servers_stops_cluster` zeroes a sector |
| `salvage_hangs_on_low_disk`, `damaged_files_block_rebuild`, `StorageFailureTest` | As strict, with damage that still needs a rebuild. The log of the first shows the refused copy |
| `dentry_removal_hits_new_name` | It runs only without `FUSE_NOTIFY_PRUNE`, and also passed with it |
| `ARestoredClusterNeedsABindingWhichKeepsNewerContents`, `ARenameThatWaitsForAPausedClientDelaysNoOther`, `ReplicatorCluster::has_converged`, the other scripts that left `expected-failures.txt` | As strict or stricter |

Several scripts of SQLite after a lost lock accept a failed transaction, as the manual does. `read_only_wal_reader_is_stale`, `killed_sqlite_reader_corrupts_wal_commit` and
`resume_beside_suspended_import` would accept a refusal too, but their logs show that the calls succeeded.

**The history checker** now takes the bytes of a replacing rename as one change, as P2 does. Seeds 1 to 2,000 passed on `c7fb6eb9` with 2,305,757 calls, as did 1,200 earlier runs with the simulator's other options.
Before that commit, 11 of these seeds showed an abort of a server that `a68a8fad` had introduced.
It still compares each count only with its lowest and highest possible value, so it accepts a wrong value between those.

**Real time.** `closed_ofd_lock_gives_false_edeadlk` and three scripts that pause a mount slept instead of waiting for a lock's state. The first and `idle_wal_connection_blocks_mount` still fail on builds before their fixes.
`lock_deadlock_across_files` and `reserve_useless_on_ext4` had timeouts of 10 to 25 s for bugs that never end, and now have 60 to 120 s. `signals_hide_deadlock_in_one_file` needs its limit, so it is run by hand.
`writeback_zeroes_extending_write` reports an unexpected kernel stack as a missed race, and `repeated_bind_omits_changed_contents` a `bind` that ends before its pause.
Two `disk_error_*` scripts do so for an update that a failed sync interrupts.

## Eighth check

Two models that had written none of the code each recorded requests under faults, with checkers that are kept outside the project. Both used 3 or more servers on a heavily loaded host.

| Commit | Record | Calls | Faults | Result |
|---|---|---|---|---|
| ce93c27 | Libraries, with changes of membership, old and empty disks, and second processes | 1.5 million, and 9 million reads for freshness | 344 | No violation. Directed scripts found `link_count_omits_earlier_link` and `statistics_miss_bytes_beside_rename`, which this record missed |
| 22cc3d1 | Libraries, fixed membership | 429,005, and 6.0 million reads for freshness | 215 | The statistics below |
| 22cc3d1 | Libraries, with 30 changes of membership | 706,994, and 9.0 million reads for freshness | 105 | No violation |
| 22cc3d1 | Three mounts | 497,741, and 36,245 through Python | 264, and 135 kills or pauses of mounts | [A short read](bug-read-timeout-truncates-input.md) |
| 22cc3d1 | The upgrade from 0.2.0 by the changelog's steps | 3,000 operations before, 1,500 after | 4 | All 608 entries were identical |

One of 567,541 directory stats counted a size that the file got only after an exchange had moved it out of that directory. Both changes overlapped the stat. Two directed runs did not repeat it, and its cause is unknown.

They did not check the brief's scale, most bounds on time, the expiry of results, a real power loss, full or damaged disks, NFS or other kernels.

## Changed tests of 0.4.1

A model that had written none of them reviewed the changed tests up to 22cc3d1, and ran each of the 33 scripts that were new or changed in CI at least 8 times. They were as strict as before, with one exception that it corrected.
The `second-process` variant now injects its earlier fault half as often, beside a new one.
