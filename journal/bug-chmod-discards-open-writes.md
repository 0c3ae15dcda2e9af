# Bug: chmod discards open writes

Under a restricted certificate, a chmod by the owner makes a mount discard the writes of an open descriptor.

State: open. Found by an independent test, by a model. Script: `tests/reproductions/chmod_discards_open_writes.py`.
A cause that was only read in the code is a suspicion.

- Observed, for a compute node's and a single user's certificate: write to root's file of mode 666, `chmod 644` elsewhere, and 1.5 s later
  `pread, write, fsync and close gave [b'', 'EACCES', 'EACCES', 'EACCES']`. The write that had returned before the `chmod` is gone on that mount, and the read gives no error.
  In a probe, an admin's mount later recovered those bytes, so two mounts read different contents until then.
- Repeats: 2 of 2 runs. Control (the new mode still permits writes): PASS.
- Cause (read): `is_open_for_writing` counts only for an owner that the certificate can act as (src/server/namespace/operations/set_size.cc:142), also for the `Publish` of the
  current holder of the write lock. `WriteLock::send_publication` then discards the writes, and forgets a lock that the cluster still records.
- Same mistake elsewhere (guess): for a single user, any colleague's file, a `chown`, or a closed ancestor. Steps use the credentials of the latest opener, who may be another user.
