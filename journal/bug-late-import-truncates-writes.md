# Bug: A late call of an import truncates what was written after its resume

State: fixed for the size. Found by an independent test of the import, by a model. The scripts are `interrupted_import_truncates_later_writes` and `resume_beside_suspended_import`.

- **Symptom.** An import was suspended, or its calls waited in a paused server. A resume completed the tree, and a mount appended with fsync. The first import's calls then cut the appends off.
- **Cause.** Nothing excludes two imports of one path, and their `set_size` was unconditional.
- **Fix.** The shard applies an import's `set_size` only to an empty file that has never had contents. A lock would not fence the calls of a paused process.
- **Tests.** The scripts, and `ImportSize.AppliesOnlyToANewFileAndTakesNoLock`.
- **Remains.** Late `set_times`, chown and chmod calls still apply, because they have no condition in the protocol.
