# Finding what a call waits for

## Problem

An operator must see who blocks a chmod, and the request path is the product's bottleneck. The answer is spread over
up to three servers: the writer's session server knows the call, the authority knows the recall, and only the
holder's session server knows the paused client.

## Options

| Option | Cost per call | Outcome |
|---|---|---|
| Each coroutine records its phase, and the reply carries it | A store at each suspension, and bytes in each reply | Not built. It reports only calls that end, and the authority cannot name a client behind a replica |
| Each server logs its own half | None | Not built. The operator must join two or three logs by inode number |
| Ask all servers for their present state when a call turns slow | A list hook and a start time | Chosen. `locks` and the log share one survey, and the lock code has only accessors |

The price is that a diagnosis is a snapshot. In a rename storm on 3 servers, 3 of the last 22 lines said `other`,
presumably because the rename was between two lock queues; 16 named a transaction lock, 2 a grant recovery and 1 a
missing leader. That run also showed that an inode number does not identify a contended lock to a person, so the
line now has the lock's path.

A server answers a survey from memory and keeps no state. If a row is not cached, it starts a load and marks the
answer incomplete, and the asker repeats the query after 25 ms. The same repeat covers lost frames, and an authority
that ends meanwhile leaves nothing to cancel.

## top

Servers count only while a sample runs, so no sampling of calls was needed. `call_monitoring`, three runs, thread
processor time on a busy machine:

| Case | ns per call |
|---|---|
| Histogram, status count and slow-call list | 22, 22, 22 |
| With `top`: 2,500 clients, 100 users, 64 directories | 58, 56, 57 |
| With `top`: a new inode in each call, so that the table is halved every 2,048 calls | 161, 174, 173 |

In `perf` of one event loop under the hot-directory job (3 servers, 10,000 jobs/s, 4 s each, one run), the monitoring
functions had 38 of 12,045 samples (0.3%), and 99 of 11,268 (0.9%) with `top`. Throughput with and without `top` was
not compared: the machine's noise was far above that.

## Metrics

The event loop publishes a snapshot every 250 ms, and an HTTP thread formats it. Posting each scrape to the loop
would be fresher, but then a hung loop could not be reported, and an unauthenticated port could load the loop. The
loop only tries the snapshot's mutex, because it has real-time priority and the HTTP thread does not.

Boost.Beast was already among the build's packages. The text format is 40 lines, so prometheus-cpp would have added
a dependency and atomic counters for no gain.

## Eviction

Closing the socket is not enough, because the library reconnects with the same id, so all servers also reject the id
for a while. Releasing the grants at once would break the lease promise: the client may never see the close.

## The resulting behaviour in detail

A server is **up**, here and in `cluster status`, if it can take part in the commits of all its shards. One that answers is otherwise
`catching_up`, which includes the survivors of a shard without a quorum. It is up if:

- It is confirmed in each shard since its start.
- In each shard, within the last 3 s, it led with a quorum, or held all committed entries of a leader that heard it.
- No sync of its journal or write of its membership has taken over 3 s so far, and no stalled checkpoint holds back its writes.

An idle server writes every 30 s, and whenever `cluster status` asks it, so it detects a hung disk 3 s after that.

A 503 has the reason in its body. The event loops publish their state every 250 ms and another thread serves it, so
requests cost the loop nothing and are answered even if it hangs.

Servers collect only during a sample. Each keeps 4,096 keys for each table, drops the less frequent half when a
table is full, and reports its top 1,024, so a rare key may be missing or undercounted. A call counts under the
directory of its name, or of the inode that it addresses. The 512 most used such directories and inodes get a path; one
that is removed or deeper than 64 levels starts with `inode:NUMBER`. A server runs at most 8 samples and lock
inspections at a time.

`ninja -C build/release call_monitoring` builds a benchmark of what monitoring adds to each call, with and without a sample.

A client that holds a grant and is paused, here by SIGSTOP, looks like this:

```
ownership: recalling
  holder: recalled grant of client 1dfc7f108c7b98ed ("fieldlock", pid 1268 on "worker7", user "ana") via server 1, lease ends in 2092 ms
  holder: recalled replica on server 1
  waiter: client 21e5a38d89502281 ("fieldlock", pid 1278 on "login1", user "root"), for 816 ms (recall)
    blocked by: recalled grant of client 1dfc7f108c7b98ed ("fieldlock", pid 1268 on "worker7", user "ana") via server 1, lease ends in 2092 ms
```

| Holder | Blocks a writer |
|---|---|
| Grant of a client | Once recalled, until the client acknowledges or its lease ends |
| Cached value on a server, printed as `replica` | Once recalled, until that server and its clients have released it |
| Explicit lock | Until it is released, or for one lease after the first waiter arrived |
| Transaction lock | Until the operation is decided. Locks on a directory's fragments appear under `dirstat` |

The state `recovering` means that a new authority awaits the grants of its predecessor, and `unknown` that no
authority answered. A report has at most 1,024 holders of a lock, those that block first, and 64 waiters;
`holder_count` and `waiter_count` count all.

### Slow operations

When a call has waited `slow_operation_ms` (`server.toml`, default 500), its session server asks all servers what
it waits for, and logs a warning that starts with `slow operation:`. A call that never ends is therefore logged too.

| Reason | The call waits for |
|---|---|
| `recall` | The named holders to release a grant |
| `explicit_lock`, `transaction_lock` | The named client's lock |
| `grant_recovery` | A new authority to learn the grants of its predecessor, for one lease at most |
| `commit` | A quorum of the named shard |
| `disk` | The named server's journal sync or store read |
| `leader` | An election |
| `other` | Nothing that a server reports: it was queued, needs another shard, or ended meanwhile |

Each server logs one line per second (per N / 16 seconds with N > 16 servers), in bursts of 5, and says how many it
omitted. If one client has several blocked calls, a line may name the lock of another of them. A name is cut at 58 bytes, and a file that is addressed
by inode appears as `DIRECTORY/inode:NUMBER`.

The block list holds 65,536 clients. It is kept in memory, and a server that starts copies it from the next three
servers. Repeat the command if four in a row were down at once, or all of a smaller cluster; no promise depends on the list.
The command exits with 1 if a server missed it. A restarted program is a new client: to keep a machine or a user out,
revoke its certificate.

## The meaning of each metric

Operations are counted at their session server; a client's cache hits reach no server. `stat` covers every read
of an inode or a name, the lookups of a path included. `status` is `ok`, an errno name, `retry`, or `unknown` if the
client timed out or left. Histogram buckets double from 125 µs to 16 s.

| Metric | Meaning |
|---|---|
| `fieldlock_operations_total{operation,status}` | Rates and errors |
| `fieldlock_operation_duration_seconds{operation}` | From arrival to result; 0 for a read from the server's cache |
| `fieldlock_refused_operations_total` | Refused by admission control; the client resends them |
| `fieldlock_slow_operations_total` | Slower than `slow_operation_ms`, logged or not |
| `fieldlock_journal_sync_duration_seconds`, `fieldlock_journal_sync_age_seconds` | Finished journal syncs; the one in flight |
| `fieldlock_commit_duration_seconds` | From proposal to commit, sampled one entry at a time in each led shard |
| `fieldlock_checkpoint_backlog_bytes` | Committed changes that the store lacks |
| `fieldlock_ready` | 1 if `/readyz` succeeds |
| `fieldlock_shards`, `fieldlock_failure_tolerance` | Settings of the cluster |
| `fieldlock_led_shards`, `fieldlock_leaderless_shards` | Shards served here; stored here without a known leader |
| `fieldlock_elections_total`, `fieldlock_leaderships_acquired_total`, `fieldlock_leaderships_lost_total` | Elections started; changes of leader |
| `fieldlock_degraded{cause}`, `fieldlock_degradations_total` | 1 while the server is degraded, and otherwise one unlabelled 0; the times that its peers found it slow |
| `fieldlock_peer_round_trip_seconds{peer}` | Mean round trip of the last 5 s |
| `fieldlock_disk_read_latency_seconds` | Mean duration of the store's latest disk reads, or the age of the oldest in progress |
| `fieldlock_retained_log_bytes` | Log entries on the disk that some server lacks |
| `fieldlock_slow_links{peer}` | 1 for each peer whose link is avoided as slow. Without any, one unlabelled 0 |
| `fieldlock_failed_links{peer}` | 1 for each peer that is reached only through other servers. Without any, one unlabelled 0 |
| `fieldlock_awaited_servers` | Silent servers that a recovery election waits for |
| `fieldlock_follower_lag_entries{follower}` | Committed entries of the led shards that a follower has not acknowledged |
| `fieldlock_snapshots_installed_total` | Shards that this server received whole |
| `fieldlock_sessions`, `fieldlock_evictions_total` | Sessions, with closed ones whose lease still runs; evicted ones |
| `fieldlock_grants`, `fieldlock_replicas` | Client grants on record; keys that the session server caches |
| `fieldlock_revokes_total`, `fieldlock_revoking_keys` | Revoked grants; keys with an unacknowledged revoke |
| `fieldlock_revoke_timeouts_total`, `fieldlock_broken_locks_total` | Leases that expired during a revoke; explicit locks that a waiter broke |
| `fieldlock_store_size_bytes`, `fieldlock_journal_size_bytes` | Files in the data directory |
| `fieldlock_disk_available_bytes`, `fieldlock_disk_capacity_bytes` | Its file system |
| `fieldlock_disk_low`, `fieldlock_disk_full`, `fieldlock_out_of_space` | 1 if the disk is low or full; 1 if the server refuses growth |
| `fieldlock_rebuilding` | 1 until damaged data has been replaced |
| `fieldlock_event_loop_cpu_seconds_total` | Its rate is the utilization of the server's busiest event loop |
| `fieldlock_thread_cpu_seconds_total` | The same for each `loop` |
| `fieldlock_event_loop_delay_seconds`, `fieldlock_event_loop_heartbeat_age_seconds` | How long input waits for the slowest loop; age of the published state |
| `process_resident_memory_bytes`, `process_cpu_seconds_total`, `process_open_fds`, `process_max_fds`, `process_start_time_seconds` | The process |
| `fieldlock_events_total{event}` | The counters of `cluster status --counters`, whose names may change. `quota.allowance_awaited` counts the mutations that waited near a quota's limit |
