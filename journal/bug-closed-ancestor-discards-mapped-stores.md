# Bug: Closing an ancestor discards stores into a shared mapping on a single user's mount

State: open. Found by an independent test of the fixes of access control, by a model. The script is `closed_ancestor_discards_mapped_stores`.

- **Symptom.** After a store into a mapping, an admin gave the file's directory mode 700. `msync` and `close` gave `EACCES`, and the file kept its old bytes. The stores were never confirmed.
- **Cause.** Only `write_lock::Publish` was exempt from the check of the ancestors. A mapping takes the write lock at writeback. That `Acquire` was denied, and so was the read that follows it.
- **A fix that was undone** (077d6142, with which the script passes). For a session that has proved access to the data directory, the check omits two calls by handle on a file that may have contents: a `set_size` with `is_open_for_writing`, and a read without xattrs.
  That is the condition under which [a descriptor outlives a chmod](bug-chmod-discards-open-writes.md). A single user's mount gives a file a content state when it opens it for writing.
- **Why.** It broke the promise that a single user's call by handle needs searchable ancestors, for every user who has a mount. The bug refuses clearly, and loses nothing that was confirmed.
  With that fix, such a session can guess the handle of a file with contents beneath a closed ancestor, and then read its owner, mode, times, link count, parent and count of xattrs, or set its size.
  It could already read and change that file's bytes. Names, xattrs, directories and files without contents stay hidden, and other sessions are checked as before.
  The first open for writing of a file without contents takes three commits more. Beneath a closed ancestor, each poll of the write lock is a round trip.
- **Not chosen.** A proof of the `open`: a session server's memory ends at a failover, and storing the openers changes the format. Exempting reads only while the file has a writer: the same session can acquire the lock.
  Requiring that the mode permits a write: `chmod -R` closes the file too. Holding the write lock from the `open` on fails at the first recall. Retaining the pages only postpones the loss to the last close.
