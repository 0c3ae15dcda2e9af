# Dropping abandoned requests

## Problem

A session server forgot a call at its timeout or disconnect, but told nobody. The authority kept the request in its
queues. Each of 19 killed lock waiters got the lock in turn and held it for a lease, so a chmod took 28.2 s. Queued renames
kept replacing a file after their callers had given up. With the change the chmod takes 1.5 s, one lease for the holder.

## How the authority learns of it

| Signal | Covers | Why it is not enough |
|---|---|---|
| The remaining timeout in each copy | Timeouts, with no message | A killed caller's timeout can be minutes |
| `CancelRequest`, resent for 2 s | Disconnects, and a coordinator's waits on other shards | The session server can die too |
| The sender is silent for 1 s, or has restarted | Failed session servers | Too slow for the common case |

A false alarm is harmless. A dropped copy is answered with the existing `refused`, which says nothing about other copies
and records no result, so the router and the library resend it by their old rules.

A relative timeout misses the time in the socket of a paused session server. Calls therefore carry the client's send time,
and the server compares each with the fastest earlier message, which needs only the bound on clock rates. A client whose
clock stood still would look late for hours, so a delay is forgotten after 2 s. Links between servers have no such measurement.

## Interrupting a wait

A timer and an index entry for each request would cost every create. Instead the authority sweeps its list of unanswered
requests every 50 ms, and 2 ms after a cancellation; each attempt checks the deadline exactly. The list became intrusive, which
saves one allocation for each request.

The first design ran the waiting part as a separate task and awaited a future. It was dropped before it ran: the future
resumes through the scheduler, so the next locker in the queue would wake before its predecessor had taken the lock, and
would lose its position. `Cancellation::run_interruptibly` awaits the task directly, and destroys it on cancellation.

An attempt that has sent its prepares is not interrupted. It ends within one commit, and aborting it would waste that work.

## The trap: short timeouts and dead holders

The first waiter breaks an explicit lock after one lease. An abandoned request used to do that for its successors. Once it
is dropped, a caller that retries with a timeout of 600 ms would never get past a dead holder.

| Option | Verdict |
|---|---|
| Break the lock although the waiter has left | A live holder loses its lock to nobody |
| Remember the first deadline | A waiter that arrives an hour later breaks the lock at once |
| Add up the time waited for the same holds | Chosen. The third try of 600 ms succeeds |

A recall of grants needs nothing like it, because it continues without its writer.

## Cost

A session that moves to another server resends its calls, and its old copies are now dropped. A lock waiter then goes to the
end of the queue, where it used to keep its position.

## Waiters that are gone without a disconnect

A paused client, or one whose host has failed, keeps its connection. With 30 lock waiters under SIGSTOP, a chown timed out
after 30 s. The session server now closes a session that waits for a lock and has not renewed for one lease.

| Option | Verdict |
|---|---|
| Close every silent session with calls | An overloaded client host would reconnect all of its sessions. Only a lock delays others after its call |
| Answer `refused` and keep the connection | The copy may have been granted meanwhile |
| Close silent lock waiters | Chosen. The library already resends after a disconnect |

## Reads

At first only mutations were dropped at the authority. A read stayed in the queue for read memory, behind a prepared
transaction or in a name's lock queue, and was then executed for nobody. Behind a stalled store, each retry of a listing added one.

The router now sends its `CancelRequest` for reads too, and the authority runs every read under the request's `Cancellation`, which
adds no coroutine frame.

| Question | Decision |
|---|---|
| A timeout in each read, as mutations have | No. Reads are shared between calls and pass through the cache, which has no deadline. A late read changes nothing, so the session server's sweep of 100 ms is exact enough |
| The reply after a false alarm | `ReadDropped`, which the router resends. `NotLeader` would park every request of that shard until a probe returns |
| A read that waits to reserve a name | Its reservation ends with it. It has no timeout until it is granted, so it would otherwise block writers for good |
| A gather whose readers have all left | It does not start |

In `AbandonedReadTest`, six listings behind a stalled store are dropped after a timeout, a killed client and a failed session server. File lock
calls are not dropped: a batch waits only for one row, and a poll ends after 4 s.
