# Bug: `chmod -R` misses files that are renamed before they are listed

State: open, also on commit 05c7f69. Script: `recursive_chmod_skips_unlisted_rename`. Found by an independent test of the fixes, by a model that wrote none of the code.

- **Symptom.** The command exited with 0, and skipped 17 of 50 files that were renamed within a large directory.
- **Cause (read).** The listing goes page by page in the order of name hashes, so it never sees a name that moves behind its cursor. `NAME.tmp` to `NAME` keeps its position.
- **Untried.** List the directory again if its mtime has changed; a directory that never rests then needs a bound and an error.
