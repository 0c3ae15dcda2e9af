# Ctrl-C was ignored; statuses and output are wrong

**Found by** an independent test of the client libraries, by a model. The scripts are also the tests.

| Script | How it showed, and the cause | Fix |
|---|---|---|
| `python_ctrl_c_ignored_in_file_lock` | `KeyboardInterrupt` came 28.9 s after the signal, because the function that `flock` yields made a blocking call | It waits as the other calls do, and checks for signals |
| `c_api_wrong_statuses` | `fieldlock_mknod` with type -1 passed its range check, and each server refused the frame until the timeout | The check is unsigned, and C++ `Create` has one too |
| `c_api_wrong_statuses` | With a revoked certificate, a query of file locks took the abort for a timeout and gave `retry` | Every file lock call that a rejection ends gives `EACCES` with its reason |

The fixes cost nothing.

## `command_output_deviations`

Four independent deviations of `batch` and the commands from their manual, as seen on commit 05c7f69. All are fixed, and the script is the test, with `BatchRequest.KeepsEveryDigitOfTheId` and
`TreeCommands.ReportsPrintAnErrorAsAJsonLine`. An `id` with a fraction or a container is copied from the parser's tokens. A listing with groups reads each device's inode once more.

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
