# Bug: tree commands act outside their operand

State: fixed. Scripts: `rm_empties_moved_directory`, `tree_commands_skip_search_check`. Found by an independent test of the client libraries, by a model that wrote none of the code.

- **Symptom.** `rm -r` deleted all 60 files of a directory that had been renamed out of its operand, and exited with 0. `ls -R` and `rm -r` acted below
  a directory with mode 744 that the user could not search.
- **Cause.** The walker used the inode numbers of a listing as handles. A page can be minutes old, and a listing needs only read permission.
- **Fix.** `TreeWalker::refresh_entry` looks the name up under its parent's handle just before a command enters it. `chmod -R` and `chown -R` do so for every
  entry, because they change files by handle too. A directory that moves after it was entered is finished, as with GNU's commands.
- **Tests.** Both scripts, and `TreeCommands.DoNotActBelowADirectoryWithoutSearchPermission`.
- **Cost.** One more call for each directory; for `chmod -R` and `chown -R`, for each entry.

## Found in the first fix

By an independent test of that fix, by a model that wrote none of the code. Each is fixed, and its script is its test.

`recursive_chmod_skips_renamed_entry`: `chmod -R` silently skipped a directory that was renamed within its parent. It now asks for the listed inode's parent, goes on if that is unchanged, and otherwise reports the entry.

A second test found two more cases. `recursive_chmod_skips_rotated_directory` is fixed: the same check now runs when the name has another inode, and both inodes are changed.
`recursive_chmod_misjudges_hard_links` is fixed too: an inode reports only the directory of its oldest link, so the command could not tell a removed later link from a renamed one.
A lower link count now means a removal, and the second listing (bug-recursive-chmod-skips-unlisted-rename.md) shows a rename.
