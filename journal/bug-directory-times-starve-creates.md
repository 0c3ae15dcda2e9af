# Bug: directory times starve creates

Queued set_times calls on a split directory block another user's creates in it for many seconds.

State: open. Found by an independent test, by a model. Script: `tests/reproductions/directory_times_starve_creates.py`.
A cause that was only read in the code is a suspicion.

- Observed: uid 1000 sends 30,000 `set_times` calls (`touch /out`) on a directory of 64 fragments. Another user's single create there waits up to its whole timeout:
  `the longest create in /out took 30.0 s` (29.2 s and 16.3 s in other runs), and `27297 of 30000 set_times calls failed`.
- Repeated: 3 of 3 (2 with this script), at a machine load over 100. Control (the same calls on a file in `/out`): PASS, none failed, and the longest create took 0.16 s.
- Cause (read, not traced): `plan_directory_times` (src/server/namespace/operations/set_times.cc) calls `stop_fragments`, which locks every part exclusively. The calls run one at a time,
  each with an ordered acquisition and two commits, at 50 to 90 a second. The lock queue is ordered only by age (`LockTable::WaiterQueue`), so a create waits behind
  all older calls. Admission does not limit them, because a call that waits for a lock leaves the window after 50 ms (src/server/session/admission.cc).
- Similar rates (one run each, 30,000 calls): failing `rmdir` 70 a second, `no_replace` renames onto one name 90, exchanges 70. Those delayed creates by at most 2 s.
