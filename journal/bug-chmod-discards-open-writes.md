# Bug: chmod discards open writes

State: fixed. Scripts: `chmod_discards_open_writes`, found by an independent test, by a model; `closed_ancestor_discards_writes`, the same loss after a single user's ancestor is closed.

- **Symptom.** On a mount with a compute node's or a single user's certificate, a descriptor wrote to root's file of mode 666. After `chmod 644` elsewhere, its write was discarded, and `write`, `fsync` and `close` gave `EACCES`.
- **Cause.** `is_open_for_writing` counted only for an owner that the certificate can act as, also for the publication by the holder of the write lock.
- **Fix.** It also counts on a file that may have contents, if the session has [proved access to the data directory](bug-content-usage-reveals-size.md). Such a client can already rewrite or cut those contents.
  Its publications also need no searchable ancestors. Clients without that proof are checked as before.
- **Not chosen.** Trusting the holder of the write lock: every `stat` shows its id, and the descriptor must also acquire the lock again after a recall or 10 idle seconds. A token issued at `open`: the servers
  share no secret that mounts lack, and storing the openers changes the format and costs a commit for each `open`.
- **A file that has never had contents** is excluded, or a mount's certificate could set the size of files whose data is kept elsewhere. So its first write failed with `EACCES` after such a chmod.
  An `open` for writing now creates the contents of another owner's empty file, which costs three commits once. A file with a size at first kept the error, because an import might still fill it.
  That was a wrong guess: an import fills only files whose written size equals their size. So the `open` now does the same if the written size is 0. `restricted_descriptor_outlives_chmod` failed before.
- **Open.** Whoever knows the id can set sizes after a chmod. A descriptor needs each step that this permits, so no step can be excluded. The servers would have to know who has
  opened a file, which is the token or the commit above. A new id would exclude only those who learned it from release 0.2.0, and backups name their directory by it. No fix was built.
- **Tests.** The scripts, and `AuthorizationTest.ContentAccessCannotBeAsserted`. **Cost.** A certificate with access to the data directory can set the size and mtime of any file with contents that it can reach.
- **Another mount's writer** at first counted as a content state, although its release removes that. An independent test of this fix, by a model, showed it with a closed ancestor. `descriptor_opened_beside_truncation_is_denied` closes the file instead, because [the ancestors stay checked](bug-closed-ancestor-discards-mapped-stores.md).
