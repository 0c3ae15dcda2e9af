# Bug: on a mount for one user, a waiting rename stalls other renames

The changelog says that a rename that waits for a stuck client delays no other. That holds only on a mount by root.

State: open. Found by an independent check of the manual's contradictions, by a model. Script: `tests/reproductions/single_user_rename_stalls_renames.py`.

- Observed: with a lease of 6 s, an unrelated rename took 5.6 s. With an admin's certificate it took under 0.1 s.
- Cause: the kernel holds one lock for all renames between directories of a mount. Only a mount by root
  [gives it up](mount-kernel-state.md) while the rename waits. No fix was tried.
- Wrong guess: the first script built its tree through the paused mount, which thus held grants on the second rename's names too.
  Its control failed.
