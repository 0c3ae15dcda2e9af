# Bug: Gaps in the guarantees of backups and imports

State: open. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `backup_is_named_while_empty`

A backup's final name first belongs to an empty file, and a kill at that instant leaves it so.

- Trigger: the command is killed between two adjacent system calls. The script uses strace only to send SIGKILL at that instant; the window is very short on a local disk.
- Observed: `FILE has 0 bytes, and --check-only exits with 1`. By the code, a retry is then refused because FILE exists, and the complete data is in `FILE.PID.partial`.
- Repeats: 5 of 5. Control (no signal): 2 of 2 pass.
- Cause (confirmed by the point of the kill): src/common/config/files.cc:88-91 claims the name with an empty `O_EXCL` file, and then renames over it. A failed rename leaves it too (read, not run).
  `RENAME_NOREPLACE` or `link` could be tried first.
- Found by an independent test of the operator's tools, by a model that wrote none of the code.

## `backup_version_byte_unchecked`

`restore --check-only` accepts a backup whose version byte has changed.

- Observed: of 192 changes in the first 64 bytes, `accepted changes: ['byte 16: 2 -> 1']`.
- Repeated: 3 of 3. Control (byte 16 is left out): PASS.
- Cause (read): src/cli/maintenance/backup_file.cc:112 checks only the range of the version. No checksum covers it, and it is not compared with `row_format_version`.
- Found by an independent test of the servers' recorded and suspected faults, by a model that wrote none of the code.

## `import_clamps_times`

`import` silently changes times outside the years 1678 to 2262.

- Observed: `exit code 0: ... 0 failed`; `late-file: the source has the year 2300, and the copy 2262`; `early-directory: the source has the year 1601, and the copy 1677`.
- Repeated: 3 of 3. Control (2200 and 1900): PASS.
- Cause (read): src/cli/import/source_tree.cc:66 clamps, and nothing reports it. Linux's utimensat clamps silently too, but `import` reports other things that it cannot copy.
- Found by an independent test of the servers' recorded and suspected faults, by a model that wrote none of the code.
