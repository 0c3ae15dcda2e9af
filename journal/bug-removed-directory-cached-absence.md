# Bug: A cached absent name hides the removal of its directory

State: open. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `removed_directory_cached_absence`

A session keeps answering from its cache for the handle of a directory that rmdir has removed.

- Observed: a root session that has cached an absent name `(directory, "done")` answers ENOENT from its cache after
  another session's rmdir was acknowledged, for as long as it keeps its lease (5 s were checked). In the same loop its stat of the
  handle gives ESTALE, and so does the same call in another session. A worker that polls for a marker never learns that the directory is gone.
  `FAIL: 10 of 10 probes after the rmdir did not give ESTALE: ('ESTALE', 'ENOENT', 'ESTALE')`
- Repeated: 3 of 3. The history checker also met it 3 times in its first 30 s (stat, access; `strict=1`). Control (name not cached): PASS.
- Cause (read, consistent with the runs): `remove_directory` (src/server/namespace/link_planning.cc:61) recalls only the
  directory's groups, not the grants of its absent names. Other users notice through the `ownership` grant, but root needs
  none (src/client/path_walk.cc:129 sets `type_`, `check_search` passes, :136 returns `not_found`).
- Same mistake: every read by `(handle, name)` or `(handle, "name/...")`, the source of `link`, and the intermediate components of mutations;
  a rename that replaces an empty directory uses the same `remove_directory`.
- Found by an independent test of the recorded histories under faults, by a model that wrote none of the code.
