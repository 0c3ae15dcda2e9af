# Bug: waiting unlink delays other groups

While an unlink waits for a lock on the xattr group, writes of the size group wait for that lock too.

State: open. Found by an independent test, by a model. Script: `tests/reproductions/waiting_unlink_delays_other_groups.py`.
A cause that was only read in the code is a suspicion.

- Trigger: an idle client holds an explicit lock on a file's xattr group, and an unlink waits for it. A live client caches the size, and another truncates the file twice.
- Observed: `truncate to 1 gave ok after 0.01 s`, but `truncate to 2 gave ESTALE after 1.05 s`: the second waited until the lock was broken and the file removed.
- Repeated: 3 of 3. Control (a setxattr waits in place of the unlink): PASS, 2 of 2, 0.00 s.
- Cause (predicted from the code): `WriteBarrier::clear` (src/server/locking/issuer/write_barrier.cc) sends every writer that must recall a grant through
  `ExplicitLockQueues::wait_for_holds`. There it waits until it is first, even without a conflicting hold, and the unlink is queued for all groups.
  The size is granted again after the first truncate for the reason in bug-other-writers-starve-unlink.md.
