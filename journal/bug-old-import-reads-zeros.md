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
