# Bug: a user holds file locks on root's future private files

State: fixed for future files, open for removed ones. Script: `file_lock_on_future_inode`. Found by an independent test of access control and limits, by a model that wrote none of the code.

- **Symptom.** A single user locked 99 inode numbers that did not exist yet, with `is_open`. Root's `flock` of its next private file then gave `EAGAIN`.
- **Cause.** `read_permission` took every absent inode for a removed file that is still open.
- **Fix.** It gives `ESTALE` for a number that the shard has not allocated, or that a running operation holds. The second case matters because a create keeps its number while it waits for a recall.
- **Open.** A removed file has no stored owner, so a user who guesses its number can still lock it while another user has it open. Refusing all such locks would break
  `open`, `unlink`, `flock` on every mount that is not an admin's. A fix needs the last ownership in a row that outlives the inode.
- **Tests.** The script, and `FileLockPermissions.AnOpenFileIsAssertedOnlyWithinTheCertificatesScope`. **Cost.** One insertion into a hash set for each new inode or link.
