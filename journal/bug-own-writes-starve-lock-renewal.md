# Bug: A live holder loses its file lock on a slow link

State: open. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `own_writes_starve_lock_renewal`

A live, connected session loses its file lock, because its own writes delay the renewals on a slow link.

- Trigger: over 2 s of the session's own data are queued on its link: here 150 threads with xattrs of 64 KiB, at 2 MB/s. No fault.
- Observed: all of the holder's writes succeed, and yet:
  ```
  the holder's writes: {'ok': 335}
  not ok: the waiter got the lock after 10.3 s
  ```
- Repeated: 3 of 3. Control (20 threads): PASS.
- Cause (a guess from reading): a renewal queues behind the calls in the same connection, and each attempt has a fixed timeout of 2 s
  (src/client/lock_lease.cc:9). The server drops an attempt whose timeout passed in transit (`subtract_transit_delay`), so none renews the lease.
  The library does not bound its unsent bytes (src/client/runtime/cluster_runtime.cc, `max_output_bytes`). The mount has a session of its own for locks.
- Found by an independent test of the client libraries, by a model that wrote none of the code.
