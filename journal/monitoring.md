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
