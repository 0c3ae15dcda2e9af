# Concurrency in `batch` and the recursive commands

## Problem

`batch` runs thousands of sessions, each in order. The library runs callbacks on its I/O threads, which also renew
leases. The options below were decided by reasoning, not by measurement.

## Where a session's next request starts

- A thread per session: thousands of stacks, and a lock around every reply.
- In the callback: no extra hop, but a long chain of cache hits, or a reader that stops draining standard output, would
  occupy an I/O thread and let other sessions' leases lapse.
- Chosen: callbacks post to one owner thread, which parses, schedules and formats without locks. It costs one thread
  hop per call that sends a message. A second thread writes, so replies combine into few writes under load.

Input is read ahead up to one limit in bytes for all sessions. A limit per session would stall the input behind a
session that waits for a lock, whose `unlock` may be on a later line.

## Resending

Keeping every `unknown` mutation for a later `resend` would make the servers keep the session's later results. Only the
latest mutation is kept, until the next one starts.

## Trees

A queue of pending entries grows with the tree's width, and a semaphore deadlocks once all holders wait for their
children. Instead a directory spawns a child's task while fewer than 256 are active, and otherwise runs it itself. A
task that waits for its children gives up its slot.
