# Bug: concurrent relocks disable session

Two concurrent relocks give a session 257 locks, and then all its mutations fail with EINVAL.

State: open. Found by an independent test, by a model. Script: `tests/reproductions/concurrent_relocks_disable_session.py`.
A cause that was only read in the code is a suspicion.

- Trigger: a session holds 256 explicit locks, and two threads relock one of those inodes at once with overlapping but different groups.
- Observed: both relocks succeed. Every later mutation of the session then fails, the unlocks included, so it cannot recover, and its close releases nothing:
  `a create of the same session gave EINVAL; 256 of 256 unlocks failed: {'EINVAL'}; after the close, another session's setxattr took 1.53 s`
- Repeated: 3 of 3. Control (one relock after the other): PASS, the second gives `ENOLCK`.
- Cause (predicted from the code): src/client/explicit_locks.cc, `reserve`, admits any number of calls that each replace the same entry. `insert` then splits it into two
  entries. `Mutator::assign_sequence` puts all 257 fences in each mutation, which `validate_mutation` (src/common/protocol/validation.cc:84) rejects, also for `Unlock`.
