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

## Details of the tree commands

These commands keep up to 256 calls in flight. They look a name up just before they enter it or change its inode, which needs
search permission on its directory. From there they descend by inode number, and never follow a symlink that they
find. They continue after an error, and ignore an entry that another client removes or moves away meanwhile; `chmod -R` and `chown -R` list each
directory twice, so they follow a rename within it, and report a listed entry that has moved to another one. They are not
atomic: like GNU's commands, they finish a directory that is moved after they have entered it, and can miss an entry that is added meanwhile or renamed during both listings.

Progress goes to standard error unless `-q` is given. With `--json`, `ls` and `du` print one object per line, for an error with `path` and `status`, and
`rm`, `mkdir -p` and `-R` print `status` (the first error, or `ok`), `entry_count` and `failure_count`. `ls` and `du`
sort in about 64 MiB of memory, and beyond that through a file in `TMPDIR`; `-U` prints the lines as they arrive.
`--max-rate N` limits `ls`, `du`, `rm`, `chmod -R` and `chown -R` to N entries a second, after a burst of their calls in flight.
