# Bug: A plan that will not run breaks live locks, and waits for leases in series

State: open. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `guessed_plan_breaks_lock`

A mutation waits for, and breaks, locks and grants on groups that it does not write.

- Observed, whenever any healthy session has the removed name in its cache, and the inode is on another shard than the name:
  `unlink: ok in 1.52 s, then the holder's write: lock_lost` (unlink of one of two links; the lock is on `xattr`)
  `rmdir: ENOTEMPTY in 1.52 s, then the holder's write: lock_lost` (a failing rmdir; nothing is written at all)
  `paused: unlink gave ok in 1.25 s` (a paused client has only `size` cached)
- Repeated: 3 of 3 runs, all three cases each. Control (name not cached): PASS, 0.01 s each, and the lock stays.
- Cause (read; the control confirms it): the first plan uses guessed facts: "this is the last link" (src/server/namespace/link_planning.cc:32)
  and "the directory is empty" (:51-53), so it locks all groups for removal. `check_local_locks` returns `needs_recall` for the cached name
  before any participant has validated the guesses, and `Transaction::clear_barriers` (src/server/transaction/transaction.cc:360-377)
  sends that unvalidated plan's locks as a RecallRequest, which waits for grants and breaks explicit locks.
- Same mistake (not run): a rename guesses an absent destination (mutation_planner.cc:49), so one that will fail with EEXIST, ENOTEMPTY, EISDIR or EPERM
  first breaks the `link` lock of its source; a replacing rename guesses last link and emptiness for its target. rename_waits_for_leases_in_series is the
  opposite effect of the same cause.
- Found by an independent test of the recorded histories under faults, by a model that wrote none of the code.

## `failing_rename_breaks_lock`

A rename that fails with EEXIST or EISDIR first waits for one lease, and breaks the explicit lock on its source.

- Observed: A holds an explicit lock on /source/file. B renames it with `no_replace` onto an existing name on another shard, or onto a directory.
  `the rename onto a file returned EEXIST after 1.53 s; the holder's setxattr then returned ENOLCK (ENOLCK is lock_lost)`
  `the rename onto a directory returned EISDIR after 1.52 s; the holder's setxattr then returned ENOLCK`
- Repeated: 4 of 4, both cases. Control (destination on the source's shard): PASS, the errors come after 0.00 to 0.03 s.
- Cause (from the code): the plan guesses that the remote destination is absent (src/server/namespace/mutation_planner.cc:49). `check_local_locks`
  (src/server/transaction/transaction.cc:163-165) returns `needs_recall` before any participant has validated that guess, and `clear_barriers` (:360-378) then waits
  for and breaks the locks of a plan that will not run.
- Same mistake elsewhere (from the code, not run): `link` onto a remote inode, `rmdir` of a non-empty directory with a remote home, and a cyclic directory move all revoke the local
  keys from every client, and wait for stuck ones, before they fail. rename_waits_for_leases_in_series has the same root.
- Found by an independent test of the namespace, locks and totals, by a model that wrote none of the code.

## `link_unlink_breaks_unrelated_lock`

The unlink of a link that is not the last one breaks an explicit lock on the xattr group.

- Observed: A holds only Groups::xattr of a file. Four sessions link and unlink names of their own; the first name always stays.
  `longest unlink of each session in s: 1.52 0.05 0.04 0.07`
  `the holder's setxattr returned ENOLCK (ENOLCK is lock_lost)`
  Two sessions are enough, if one of them links in a directory on the inode's shard.
- Repeated: 4 of 4. Control (one session): PASS.
- Cause (from the code): `LastLinkQuery` (src/server/namespace/queries.cc:37-42) answers "last link" whenever other transactions hold the link
  group, so the plan asks to write every group (link_planning.cc:32-33). That is meant to end as a lock conflict. But `check_local_locks`
  (src/server/transaction/transaction.cc:163-166) tests `is_blocked` before `can_acquire`, so it returns `needs_recall`, and `clear_barriers` waits one
  lease for the speculative plan and breaks the lock. `Participant::vote` has the right order, so only the inode's own shard is affected.
- Same mistake elsewhere (from the code, not run): the same plan recalls the ownership, xattr and size grants and waits for their stuck holders,
  and it fences those groups. A replacing rename uses the same `remove_link`.
- Found by an independent test of the namespace, locks and totals, by a model that wrote none of the code.

## `cached_link_unlink_breaks_lock`

The unlink of a link that is not the last one breaks an explicit lock on the xattr group, if its name is cached.

- It is link_unlink_breaks_unrelated_lock with each new name in a reader's cache. A trial that only reordered the checks passed that script,
  and still failed this one in 4 of 4 runs. See section 6 of root-causes-servers.md.
- Found by an independent test of the servers' design, by a model that wrote none of the code.

## `rename_waits_for_leases_in_series`

A replacing rename recalls its keys in two rounds, so it waits for two stuck holders one after the other.

- Observed: holder 1 has the source cached and holder 2 the destination, both since 3 s before the call. Holder 1 is paused at the start of the rename,
  holder 2 one second later. Holder 2 gets no revoke in that second, although it would have answered.
  `the renames took 2.42, 2.40, 2.40 s` (L = 1.5 s; the limit is 2.02 L as the second pause moves later)
- Repeated: 3 of 3 runs, 9 of 9 renames. Control (both paused at the start): PASS, `1.17, 1.52, 1.16 s`.
- Cause (from the code): the first plan guesses an absent destination, and `check_local_locks` (src/server/transaction/transaction.cc:163-165) returns
  `needs_recall` before the guess is validated. `clear_barriers` (:360-378) so recalls only the two names and the moved link. The replaced inode's groups are
  discovered, and recalled, only after holder 1's lease has expired.
- Same mistake elsewhere (from the code, not run): an unlink of a remote inode whose last link is not its first (`LastLinkQuery` guesses false), and an exchange of directories.
  Explicit locks on the source and on the replaced file are also waited for in series.
- Found by an independent test of the namespace, locks and totals, by a model that wrote none of the code.
