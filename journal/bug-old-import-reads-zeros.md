# Bug: Files that 0.1.0 imported read as zeros

State: open. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `old_import_reads_zeros`

After the upgrade, a file that release 0.1.0 imported reads as zeros with no error.

- Observed: `the imported file reads as b'\x00\x00...', and scrub exits with 0`. The same import by 0.2.0 without contents gives `EIO`, and scrub exits with 4.
- Repeats: 4 of 4. Control (import after the upgrade): PASS.
- Cause (guess, not traced): 0.1.0's import sets the size with a written size of 0, which `ContentView::read_bytes` (src/mount/open_file_io.cc:19) fills with zeros.
- The script also demands that a file extended by `truncate` still reads as zeros. If 0.1.0 stored both alike, a fix needs a step by the operator,
  which the script would then have to run.
- Found by an independent test of the mount's recorded and suspected faults, by a model that wrote none of the code.

## Why it is still open

The two kinds of file cannot be told apart. The import of 0.1.0 sends a create, `set_size`, a chown and `set_times` (`copy_attributes` in its `src/cli/import_command.cc`), and copies no
contents. Its mount sends the same four mutations for `touch`, `truncate`, `chown` and `utime`, after which POSIX demands zeros. A row records no origin.

This was run on commit ef3157b. The imported file and such a file of 32 bytes had the same `stat --json` but for the inode number and the ctime, and neither had a content file.
An earlier guess, that `cp -a` of a hole does the same, was wrong: that run left a content file.

A rule by the times (set after the size) would pass the script, but would make those correct files fail with `EIO`, and later ones that a library
client sizes. Only the operator knows which trees were imported. The changelog's step is to import them again. No fix was built.
