# Selecting a session server

## Problem

No request may wait more than 3 s when 7 of 16 servers fail, and a paused or cut-off server hangs instead of
refusing. Detection takes up to 1 s of that. Thousands of sessions of one process can connect at once.

## Options

Trying servers one at a time needs a timeout below 300 ms for 7 hanging servers, which a busy server would miss
every time. Instead an attempt stays open for 4 s, and the number of attempts doubles every 200 ms. The first server
that reports a majority wins. In simulated time, over 200 seeds with 7 of 16 servers refusing, silent or without a
majority, a call finishes within 1.6 s (`failover_test.cc`).

A call is sent only to a server that has reported a majority. During a total outage, new mutations therefore end
in `retry` and not in `unknown`.

Parallel attempts multiply the handshakes when the delay is the client's own CPU, so they need a limit.

| Limit on one I/O thread | Connections opened for 2,500 sessions | Time |
|---|---|---|
| 16 handshakes for each server, further attempts queued | 8,066; 7,376; 16,717 | 11.5; 10.3; 19.0 s |
| 32 sessions selecting, each counted for at most 200 ms (chosen) | 2,500 in all three runs | 7.7; 9.7; 10.8 s |

These runs alternated, against 16 scripted servers over loopback TLS, on 32 cores with a load average near 90, so
the counts say more than the times. With 5,000 sessions under that load, the first design missed a 40 s limit in both
runs; the second missed it once and took 21.8 s once.

The first design assumed that queued attempts are free. But the timers of a queued session kept running, so it
joined the queue of every server and reached the front of several at about the same time.

## Other mistakes

- The first renewal was scheduled from the end of the handshake, while the lease counts from its start. After a
  slow handshake the lease lapsed first. The symptom was 689 cache misses among 5,000 sessions that had connected
  at once.
- An idle session first seemed able to just stop renewing. A cache hit in the last second of that lease would then
  not keep it for 30 s more, so the session ends the lease itself when it stops.
- After `expired`, a client that sent one copy takes a new sequence number. That is safe only if the router of the
  session server had no ambiguous copy either, so the router hides `expired` in that case, as it hides `refused`.

## When a session leaves its server

| Failure of the session server | The session leaves |
|---|---|
| Connection closed or refused | At once |
| Silent, with calls waiting | 2/5 of a lease (0.4 to 1 s) after a renewal, which it sends every lease/4 |
| Reaches no majority | After it has reported that for lease/4 |
| Cannot reach a leader that the other servers follow, with calls waiting | 1.5 s later than that |

A session tries the other servers in random order, and doubles its parallel attempts every 200 ms while they hang.
Its first server gets 1 s. It stays with the server that answers, and drops its cache on each change.
