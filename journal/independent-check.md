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
