# The rules and constants of overload control

This is the full text of [the design page](../docs/design/overload.md) at protocol version 5, before it was shortened. It is not kept up to date.

An overloaded cluster keeps serving, gives each user an equal share, and ends the excess with `retry`. A light user's calls
overtake a heavy user's at every queue, and reads overtake mutations. Nothing needs to be configured.

## The work queue

Every hop of a call waits for an iteration of an event loop, so iterations must stay short whatever has arrived. Each loop has one
**work queue**. Its work is counted in **units** of about 1 µs, which the code states, so the simulator's order needs no clock.

| Class | Work | Flows | Units |
|---|---|---|---|
| None | Raft, heartbeats, renewals, replies, steps of transactions, and recalls of keys with at most 4 holders | Never queued | |
| Revoke | Other recalls, and their frames to clients | One for the recalls, and one for each key's frames | 1 for 4 grants, 16 for a frame |
| Read | Reads at the authority | One | 2 |
| Mutation | Mutations at the authority | One for each uid | 4 |
| Background | Steps of recovery, expiry, fragment moves, scans and searches for file lock waiters; resumed plans; checks of over 128 ancestors | One for the steps, one for plans, and one for each uid's checks | 1,024 for a step, 2 for an ancestor |

In an iteration, work starts at once up to 128 units of each class, or 1,024 each of reads and mutations on a shard loop, unless its flow has a backlog. The rest is queued. After the
loop has written its sockets, it runs one **slice**: each class in the table's order, with its flows taking turns.

| Rule | Value |
|---|---|
| Budget of each class in a slice | 128 units, or a quarter of the iteration if that is more, and at most 10 ms |
| Budget of reads and mutations | Also enough to make the iteration 3 times as long as its socket I/O, on average. That bounds what short iterations cost. Reads use this extension first |
| Output of queued calls | Proposals and replies wait while their flow has a backlog, for at most 1 ms on the peer loop and 2 ms on others. They leave earlier with any other output |
| An old recall | Its cost halves 8 times within a tenth of the lease, after which it does not wait |

A new authority's backlog is paced by the same queue. Reads have no uid at the authority, so one user's uncached reads delay those of others by up
to the target delay below.

## Large plans and resumed mutations

The work queue admits a mutation once, at a fixed cost. But a plan can rewrite a row of 1 MiB, and the end of one lease can resume 30,000 writers.
So each shard also has a budget for **plans**. A plan runs only while the shard has budget left and its log has space.

| Rule | Value |
|---|---|
| Cost | 1 unit for 512 bytes of rows that a plan reads or writes, and 1 for each lock or new fragment and 16 for each participant, beyond the first 64 of those. 4 more after a wait for a lock, a recall or another transaction |
| Budget | 1,024 units for each turn of the shard in the background class |
| Order | The sessions take turns. A waiter for an explicit lock keeps its position meanwhile |
| Memory | A waiting mutation keeps its request and its list of locks, and no row. Waiters for one stored row share its read |
| Large plans | On one shard, one user's plans of 256 units or more, without their rows, run together up to 8,192 units. No queue bounds the work of their participants |
| Contended targets | At most 8 mutations of one user and one target wait in the queues of locks, where later calls of others wait for them |
| Exception | A transaction whose participants are prepared never waits here |

## Admission control

An authority that accepted every call would build a queue in which calls time out after their work is done.
So the excess waits at the session servers, which can refuse it cheaply. They limit their calls in flight to an
overloaded server, much as TCP limits its segments. Even that queue costs CPU time, so in a lasting overload the library holds the excess.

Every frame between servers reports the sender's **delay**: the length of an iteration of its event loops, plus the
wait in a work queue that has not drained for 10 ms. Round trips, slow disks and waits for locks are not part of it, so they never limit
a healthy cluster. A second delay omits the queues of mutations. It controls the reads, which have their own windows and their own pacing, so a backlog of
mutations does not limit them.

| Step | Rule |
|---|---|
| Detection | A session server opens a **window** for a server that reports 10 ms. Its own delay, or 512 calls in one iteration, opens one for every server |
| Window | It limits the calls in flight to that server. Every 10 ms it shrinks if the delay is above the target of 10 ms, and grows otherwise. It grows more slowly if the delay is the session server's own, which shifts session work to the other servers. It ends after 500 ms without a delay or a queue |
| Waiting calls | A call leaves the window after 50 ms, so calls that wait for a lease, a lock or a leader do not block others |
| Fair shares | The excess is queued, and admitted in round robin order over uids, and over the sessions of each. A user below its share is not queued |
| Refusal | A call is refused after half its remaining timeout in the queue, or 1 s. The library resends it after a backoff of 4 to 200 ms |
| Pacing | A session with over 16 calls in progress, some of them queued, gets a notice. The library then sends 0.85 calls of that uid and class for each answer, which drains the queue. That rises to 1.125 within 150 ms of the last notice, and pacing ends after 1 s |
| Frames | The requests of such a session wait for a frame like the output of queued calls, while a window is open. Its results wait up to 10 ms while it is paced, and otherwise up to a quarter of their latency or 5 ms |
| Backlog in the library | While 256 calls of a uid and class wait there, further ones from other threads reach the I/O thread in one batch every 2 ms. Any other call of the session is passed at once, after that batch |
| Order in the library | Oldest first, but newest first while the oldest has used half its timeout. A call that was never sent ends with `retry` |

A call counts as one more per KiB of its arguments, also in the limit of a shard's mutations, and a listing also per 16 entries
of its limit. Shares are equal within
each session loop, so a user with sessions on more loops gets more. A disk that is the
bottleneck opens no window; the limits of a session server then bound the
queues.

A session with over 1,024 calls in progress, or with a backlog in the library, does not move, and no session moves to an overloaded server.

## Large replies

A small call can have a large reply, so a session server has a **reply budget**. A listing, or a read of a large xattr,
reserves the most memory that its reply can take before it reads. A sent reply counts as **unread** until the library
confirms it with a receipt. A client that stops reading therefore gets no further large replies.

| Limit | Value | At the limit |
|---|---|---|
| Reserved and unread bytes of one session | 16 MiB | Its calls wait in order |
| Reserved bytes of one session server | 32 MiB, and as much again for users below their share | Calls wait, in round robin order over uids and sessions |
| Unread bytes of one session server | 128 MiB | Calls wait, and each session that has owed a receipt for 2 s is closed |
| Time in these queues | 1 s | The call is refused, and the library resends it |
| Listings and xattr rows that one authority is reading | 32 MiB | Reads wait in order |

A listing reserves 512 bytes for each entry of its limit. While the budget is used up, a directory of under 256 entries needs only
128 KiB. An inode's xattrs are sent together up to 2 KiB. Beyond that, a read moves only the requested value or the
names, and takes one more round trip between servers if those exceed 2 KiB too. Mutations, and reads with up to 512 bytes of xattrs or
link target, never wait for the budget.

## Abandoned requests

A request is **abandoned** when its timeout passes or its caller is gone. It is then dropped from any queue: in the library, in
admission control or the router, and at the authority. There a mutation may wait for locks, explicit locks and recalls, and a read for
memory, the store, a prepared transaction, a gather or a name's reservation. A dropped copy changes nothing and leaves no
result, so a resend still runs. A transaction attempt that has sent its prepares runs to its end.

| Event | The request is dropped |
|---|---|
| The timeout passes | A read within 100 ms, and a mutation before it can begin. Time in the session server's socket counts, and time on a link between servers does not |
| The client's connection closes | After about 12 ms and one message to the authority |
| A client that waits for an explicit lock is silent for one lease less 300 ms, and at least 1 s | Within 100 ms more, with its connection |
| The session server restarts, or is silent for 1 s | Within 50 ms more |

Dropping a request releases no grant and no explicit lock, and a recall that it has started continues. The time that it has waited
for an explicit lock counts toward that lock's lease, so retries with short timeouts also break it. A session that changes its server resends its calls,
which then queue again from the end.

## Counters

| Counter | Meaning |
|---|---|
| `shard.queued_requests`, `session.recalls_deferred` | Requests and recalls that waited in a work queue |
| `shard.plan_cost`, `shard.delayed_plans` | Units charged to plans, and plans that waited for budget or log space |
| `session.overloaded_server` | Windows opened |
| `session.queued_calls`, `session.refused_calls` | Calls that awaited admission, and that were refused |
| `session.queued_replies`, `session.closed_with_unread_replies` | Calls that waited for the reply budget, and sessions closed because they did not read |
| `session.closed_silent_lock_waiter` | Sessions closed because they stopped renewing while they waited for a lock |
| `session.call_expired_in_transit`, `mutation.dropped`, `shard.read_dropped` | Calls that arrived after their timeout, and abandoned mutations and reads that an authority dropped |

## Measuring overload

`scripts/measure-overload [SCENARIO...]` runs each scenario on a new local cluster, and prints one line for it.

| Scenario | Load | Figures |
|---|---|---|
| `tenfold` | `overload` at 10 times the peak, on 3 servers with 6 cores | Goodput against the peak, and the light users' p99 against calm |
| `sustained` | The same at twice the peak, for 65 s | Goodput in the first 5 s, and after 60 s |
| `revokes` | `revoke-storm-wide` on 16 servers, for one period of 20 s | The bystanders' p99 against a run without chmods, and the slowest chmod |
| `onset` | `hot-directory` on 16 idle servers | The create p99 of the first 3 s, against that after a warm-up |

The peak is the rate of the closed loop `overload-peak`. Light users and bystanders have a process and two cores of their own, on which no event loop runs.
In `tenfold` and `sustained`, the generator avoids the last core, which serves the interrupts of a single-queue disk. The
variables are `RUNS`, `DURATION`, `SUSTAINED_DURATION`, `ONSET_RATE`, `SERVERS`, `SERVER_CORES`, `LIGHT_USER_CORES`, `GENERATOR_CORES`,
`FIELDLOCK_BASE_PORT` and `FIELDLOCK_BIN`.

The generator passes up to about 2 million calls/s to the library, and keeps the rest in its own backlog.
performance.md has the targets.

## Many sessions

A session takes one descriptor on each side, and its handshake costs far more than a call, so both sides limit handshakes.
An I/O thread of the library starts at most 32 connections at once, also after an outage, and a server
limits its time for handshakes. It skips those whose client has left. A session that
was used in the last 31 s reconnects at once, and any other at its next call. After all servers have refused it, a session
waits 1 s for each pending attempt before it starts another.

To time a reconnect storm on any number of machines, run `many-sessions` in
several processes, stop all servers, start them, and at once run:

```
scripts/measure-reconnect client.toml 40000
```
