# Bug: on a mount for one user, a waiting rename stalls other renames

The changelog says that a rename that waits for a stuck client delays no other. That held only on a mount by root.

Fixed. Found by an independent check of the manual's contradictions, by a model. Script: `tests/reproductions/single_user_rename_stalls_renames.py`.

- Observed: with a lease of 6 s, an unrelated rename took 5.6 s. With an admin's certificate it took under 0.1 s.
- Cause: the kernel holds one lock for all renames between directories of a mount. Only a mount by root
  [gave it up](mount-kernel-state.md) while the rename waited, because there the repeated call starts with a permission check outside all locks.
- Fix: a rename between two directories is deferred on a mount for one user too. It waits in the first lookup of the repeated call, which is that of a directory
  on its paths. It is not deferred if the kernel may have used its one retry.
- Test: the script, and `MountRenames.ARenameThatWaitsForAPausedClientDelaysNoOther`.
- Remains: a `renameat` with two bare names has no such lookup, and waits under the locks as before. A deferred rename that times out gives `EINTR`, like a lookup of a cached directory.
- Wrong guess: the first script built its tree through the paused mount, which thus held grants on the second rename's names too.
  Its control failed.
