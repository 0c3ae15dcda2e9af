# Bug: Ctrl-C is ignored; statuses and output are wrong

State: open. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `python_ctrl_c_ignored_in_file_lock`

Ctrl-C does not interrupt the function that a Python flock block yields, while the cluster is unreachable.

- Observed, with all servers paused for 11 s: `not ok: KeyboardInterrupt came 28.9 s after SIGINT`. No Python signal handler runs meanwhile.
- Repeated: 3 of 3. Control (`chmod` in the same loop): PASS, 0.0 s.
- Cause (read): bindings/python/native/session.cc:126 makes the blocking `confirm_locks` call, with no `PyErr_CheckSignals` loop.
- Found by an independent test of the client libraries, by a model that wrote none of the code.

## `c_api_wrong_statuses`

Two C calls that can never succeed report `unknown` or `retry`.

1. `fieldlock_mknod` with type -1 gives `unknown (no result within the timeout; server 2: the frame is malformed)` after the whole timeout.
   Cause (read): the check `type > FIELDLOCK_BLOCK_DEVICE` in src/client/c_api/operations.cc lets negative values pass. The library then sends a frame that
   each server refuses, so the session that other threads share keeps changing server. C++ `Create` seems to have no range check either.
2. With a revoked certificate, `fieldlock_find_file_lock_conflict` gives `retry (no result before the timeout ...)` at once, so a caller
   that follows the manual loops for ever. `set_file_lock` gives EACCES, without the promised message.
   Cause (read): `FileLockClient::handle_rejection` (src/client/file_lock_client.cc) ends lock calls only; `run_query` and `run_notice` see the abort as a timeout.
- Found by an independent test of the client libraries, by a model that wrote none of the code.

## `command_output_deviations`

Four independent deviations of `batch` and the commands from their manual.

1. The manual ("`--json` prints one object per result, errors included"): `ls --json /absent` and `du --json /absent` print nothing on standard
   output. `TreeWalker::report_error` (src/cli/tree_walker.cc) writes only text, and these two commands print no summary.
2. The manual (the reply repeats "any JSON value" as `id`): the id 170141183460469231731687303715884105729 (as from `uuid4().int`) returns as
   1.7014118346046923e+38, so a driver never finds its reply. src/common/json/call_json.cc:60 parses the id and prints it again.
3. commands.md says that `list` entries have "the keys of `stat`", but a device's entry has no `device_number`. The text of
   `fieldlock stat` omits it too, and Python's result has no `st_rdev`, so Python can create a device but not read its number.
4. The manual (bidirectional controls are escaped): `ls` prints U+061C raw. src/common/json/terminal_escape.cc:17-18 also omits U+200E and U+200F.
Also seen once in a probe: `makedirs("/a/b/.")` raises FileExistsError after creating the path; `makedirs((inode, "q/r"))`
raises TypeError; `truncate(path, -1)` and `utime` after 2262 raise TypeError; `setxattr` takes no memoryview and no `follow_symlinks`.
- Found by an independent test of the client libraries, by a model that wrote none of the code.
