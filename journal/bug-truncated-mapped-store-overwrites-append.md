# Bug: A mapped store that a truncation has removed overwrites a later append

State: open, and no fix was built. Found by an independent test of the mount's fixes, by a model. The script is `truncated_mapped_store_overwrites_append`. Release 0.4.0 fails it too.

- **Symptom.** One mount stores into a mapping without `msync`. Another truncates the file, appends and syncs. The first mount's writeback then replaces bytes of that record, with no error.
- **Cause** (by reading). A dirty page stays in the kernel after a truncation elsewhere. Its writeback merges the changed bytes into the present contents, and drops only those beyond the present size.
- **Considered.** A store sends the mount no request, so it cannot tell one before the truncation from one after it. Dropping both would lose valid stores. A truncation would have to recall the dirty pages of every mount
  that may map the file, which needs a new message and makes it wait for those mounts.
- **Untried.** If the same mount appends, it could write the dirty pages back before an append that it moves back. Earlier changes of that path caused deadlocks.
