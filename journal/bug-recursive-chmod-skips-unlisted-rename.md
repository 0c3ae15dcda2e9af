# Bug: `chmod -R` misses files that are renamed before they are listed

State: fixed. Also on commit 05c7f69. Script: `recursive_chmod_skips_unlisted_rename`. Found by an independent test of the fixes, by a model that wrote none of the code.

- **Symptom.** The command exited with 0, and skipped 17 of 50 files that were renamed within a large directory.
- **Cause (read).** The listing goes page by page in the order of name hashes, so it never sees a name that moves behind its cursor. `NAME.tmp` to `NAME` keeps its position.
- **Fix.** Each directory is listed twice. The second listing changes the subdirectories that were not entered, and the files that lack the requested mode or owner. The script is the test.
- **Rejected.** Listing until the mtime rests would fail the command beside every running job. A set of all changed inodes would grow with the directory.
- **Cost and limit.** One more listing for each directory. A file that is renamed behind the cursor in both listings is still missed, which POSIX permits for `readdir`.
