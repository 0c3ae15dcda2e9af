# Transport: one epoll loop, OpenSSL over shared buffers

## Problem

One thread runs all protocol logic of a server and serves 2,500 client connections and 15 peers. System calls and
TLS records cost microseconds each, a handshake costs about a millisecond, and a stalled loop causes elections.
Leases add a rule: input must never be delivered under a time older than its arrival.

## Design

An iteration first reads every ready socket once into one shared arena, then reads the clock, then decrypts and
delivers, then encrypts and writes once per connection. OpenSSL works on those buffers through a custom BIO.

| Option | Why not (reasoned, not measured) |
|---|---|
| OpenSSL's socket BIO | Two reads per record without read-ahead, and reading and delivering cannot be separated by the clock read |
| Edge-triggered epoll | Needs a second read per event to see EAGAIN |
| Memory BIO pairs | One more copy each way, and two buffers for each idle connection |
| Handshakes on a thread pool | Lifts the rate above 1,000 per second per server, at the price of handing sessions between threads. Not needed for 2,500 clients |

During the handshake the BIO reads the socket directly and exactly, so the first frames stay in the kernel and take
the normal path. That avoids a second delivery path with its own clock rule.

## Measurements

An echo server on one loop; a second process with 8 loops opens 2,496 connections at once over loopback, then keeps
100-byte frames in flight. 32 virtual cores, shared with compilations (load average about 11), so times are noisy.

| Handshake scheduling | Longest gap of a 1 ms timer | Server CPU per handshake | Resident memory per connection |
|---|---|---|---|
| At once (1 run) | 145 ms | 884 us | 42.7 KiB |
| 1 ms per iteration, in arrival order (4 runs) | 2 to 13 ms | 751 to 899 us | 46.6 to 47.9 KiB |
| 1 ms per iteration, started handshakes first (3 runs) | 5 to 15 ms | 968 to 1,004 us | 21.8 to 21.9 KiB |

Wrong guess: arrival order looked fair and harmless. It runs the first step of every handshake before the second
step of any, so all of them hold their handshake state at once. Finishing started handshakes first halves the peak.
It cost 11 to 19% more CPU per handshake in three alternating pairs of runs; the cause was not investigated.

| Traffic | Server CPU per echoed frame | In user space |
|---|---|---|
| 2,496 connections, 1 frame in flight on each | 16 to 22 us | 6 to 9 us |
| 16 connections, 100 frames in flight on each (1 run) | 0.29 us | 0.14 us |

So the cost is per system call and per record, not per frame: one loop handles about 55,000 unbatched exchanges per
second. If that limits a server, the next steps are to move sockets and TLS to I/O threads, or to batch the system
calls with io_uring.

## Peer links

Peers have their own port, so that their handshakes never queue behind a client storm. Each end sends an empty
frame when it is idle, and closes a link that has been silent for ten ticks of 150 ms. Ticks are counted instead of
time, so that a resumed process does not blame its peers for its own pause. TCP alone would not do: after a
partition of a minute its retransmission timer has backed off to tens of seconds.

Measured with three servers in two network namespaces, dropping all packets between the namespaces for 1.2, 3, 5.5
and 12 s: the link worked again 0.30, 0.56, 0.36 and 1.02 s after the network did. The bound is the 1 s connect
timeout plus the 200 ms backoff.

## Limits of a connection

| Limit | Value | When exceeded |
|---|---|---|
| Frame from a client; from a server | 8 MiB; 64 MiB | The connection closes |
| Output that a client has not read | 64 MiB | The connection closes |
| Output that a peer has not read | 32 MiB | Frames are dropped, and the protocol resends |
| TLS handshake of a client; of a peer | 30 s; 3 s | The connection closes |
| From the handshake to the end of a client's first frame | 30 s | The connection closes |
| Incomplete frames of the clients of one session loop | 256 MiB | The newest connection of the certificate with the most bytes closes, and its client resends |
| Clients of one server | The hard descriptor limit, less 16,384 or half, whichever is smaller | New sessions are refused and go to other servers. Administrative commands still connect, and `cluster status` names the server. Raise `ulimit -Hn`, or use `prlimit` on the running server |

A server gives client handshakes as much of each event loop iteration as its other work, from 1 to 10 ms, so a connect storm delays new
clients and not heartbeats.
