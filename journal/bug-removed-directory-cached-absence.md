# A cached absent name hid the removal of its directory

**Found by** an independent test of the recorded histories under faults, by a model. Script: `removed_directory_cached_absence`.

**How it showed.** A root session that polled `(directory, "done")` got `ENOENT` from its cache after another session's `rmdir`, instead of `ESTALE`.

**Cause.** `PathWalk` took any cached name as proof that its directory exists. A removal revokes the directory's groups, but not its absent names, and root needs no ownership.

**Fix.** Only a present name is such proof. Below a handle, an absent one needs the directory's ownership, which root requests when it meets
the cached name. Requesting it at every first lookup would make each chmod of a directory revoke root's sessions.

**Tests.** The script, and `CachingTest.AbsentNameBelowAHandleNeedsAGrantOnTheDirectory`.

**Cost.** One more call for each directory in which root repeats an absent lookup by handle.
