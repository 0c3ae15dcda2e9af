# Bug: short timeout never recovers writer

A mount whose timeout is below the lease never publishes a dead writer's bytes, and each stat takes that timeout.

State: open. Found by an independent test, by a model. Script: `tests/reproductions/short_timeout_never_recovers_writer.py`.
A cause that was only read in the code is a suspicion.

- Observed: with `--timeout-ms 1000` and the default lease, from 3 s after the writer's mount was killed: `B reads b'' in 5.2 s`, three times in a row.
- Repeats: 2 of 2 runs. Control (a timeout of 3 s): PASS.
- Cause (read): `publish_foreign_writes` (src/mount/writer_recovery.cc) counts the lease from the start of each request, and returns the old size without an error at
  `is_request_ending()`. It does not remember that a publication was requested long ago, so no request ever reaches `RecoverSize`.
- Same mistake elsewhere (guess): a `lease_ms` above 30,000 with the default timeout.
