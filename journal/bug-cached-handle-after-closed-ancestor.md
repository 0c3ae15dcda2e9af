# Bug: A single user's ancestor check is skipped, or gives wrong answers

State: open. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `cached_handle_after_closed_ancestor`

A single user's handle keeps working in one session after an ancestor is closed to that user.

- Trigger: a single-user session reads an inode by handle; root then closes an ancestor with chmod 0700.
- Observed, 3 of 3, 5 s after the chmod: `the old session returned {'stat': 1, 'lookup': 1, 'getxattr': b'value', 'access': True};
  a new session returned {'stat': 'EACCES', 'lookup': 'EACCES', 'getxattr': 'EACCES', 'access': False}`.
  So two clients of one user disagree on the permission. Calls that reach a server are refused correctly.
- Control (no reads before the chmod): PASS.
- Cause (from the code): only the session server checks the ancestors of a handle (src/server/session/restricted_reads.cc:44), yet it grants
  the result. The library's walk starts at `location_.base` (src/client/path_walk.cc:58) and holds no grant on the ancestors, so the chmod revokes nothing.
- Same mistake (not run): a mount with a single-user certificate addresses inodes by handle.
- Found by an independent test of access control and limits, by a model that wrote none of the code.

## `link_disables_ancestor_check`

A single user links another user's file, and so keeps access after its directory is closed.

- Observed: a single-user certificate links another user's 0644 and 0600 files: `link of secret: ok`. After the owner closes the directory,
  `getxattr of readable by handle returned b'set after the chmod'` and `the size of secret by handle is 12345`.
- Repeated: 3 of 3. Control (no link): PASS, EACCES for both.
- Cause (read): src/server/namespace/operations/link.cc checks neither the file's owner nor its mode. session/restricted_reads.cc:52 then skips the ancestors of
  any file with several links.
- The user must be able to search the directory at the time of the link; the link itself then also gives access by path. Linux without that sysctl behaves alike.
- Same mistake (from the code): while the link exists, the check is off for all other single users too.
- Found by an independent test of the servers' recorded and suspected faults, by a model that wrote none of the code.

## `single_user_spurious_eacces`

With a single-user certificate, a call by path fails with EACCES on a path that the user may always search.

- Observed: while an administrator moves /public/job into a private directory and back, calls of a single-user certificate on /public/job/...
  fail with EACCES, though every component of that path always permits them. Before the move they succeed, and after it they give ENOENT.
  `truncate: {'ENOENT': 2604, 'ok': 1276, 'EACCES': 19}; listdir: {... 'EACCES': 52}; create: {... 'EACCES': 52}`; stat gave none.
- Repeated: 3 of 3 runs (19 to 67 wrong errors for each of the three calls in 10 s). Control (same uid, admin certificate): PASS, no EACCES in about 14,000 calls.
- Cause (read; the control fits): the library resolves a path to a handle, and sends the next step by handle. For a single user the session server checks the
  handle's present ancestors (`check_ancestors`, src/server/session/call_executor.cc:61), which are now /private. The library returns that EACCES as the
  path's result. It resolves the path again only after ESTALE (src/client/mutator.cc `Mutator::run`, reader.cc `run_query`, path_walk.cc `accept_value`).
- Same mistake (not run): every mutation, `list`, `totals`, and a read whose last step goes by handle; a file that is moved rather than its directory.
- Found by an independent test of the recorded histories under faults, by a model that wrote none of the code.

## `single_user_resend_denied`

With a single-user certificate, a resend gives `unknown` for good although the servers have the result.

- Observed: a single-user session's create timed out and had applied. An administrator then closed an ancestor (`chmod 700`). Seconds later each resend gives
  `UnknownOutcomeError: ... (the servers no longer store the result of the mutation)`. The servers do have it: once the ancestor is open again, the same resend returns the inode.
- Repeated: 3 of 3. Control (no chmod): PASS.
- Cause (read; the reopening confirms it): `run_after_ancestor_check` (src/server/session/call_executor.cc:62) checks the ancestors again for a resent
  mutation, and `make_denial` (src/server/session/restricted_reads.cc:99) answers `expired` without asking the shard for the stored result (or voiding the sequence).
- Same mistake (not run): the library's own resend after a failover, so one call with a 30 s timeout returns `unknown` at once; a move of the directory or
  file into a private directory in place of the chmod; a resend that never applied also gets `unknown` rather than EACCES; call_executor.cc:49 (wrong epoch).
- Found by an independent test of the recorded histories under faults, by a model that wrote none of the code.
