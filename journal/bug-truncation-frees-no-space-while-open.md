# Bug: A truncation frees no space

State: fixed. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `truncation_frees_no_space_while_open`

A truncation to 0 frees no space while another mount has the file open and idle.

- Observed: A has a 40 MiB log open and idle; B truncates it to 0. Ten retentions later: `40 MiB stay used, and a new file's write returned
  ENOSPC`.
- Repeats: 5 of 5 runs
- Control: passes (the log is closed)
- Cause: From the code: the reclaimer only unlinks the old generation (src/mount/reclaimer.cc:109), and A's PublishedFile keeps a descriptor
  of it (published_file.cc:44) until its next call on that file.
- Same mistake elsewhere: Any idle reader; a takeover's old generation; ftruncate of a removed open file (orphan_contents.cc:60).
- Found by an independent test of the mount's contents, by a model that wrote none of the code.

## `failed_trim_is_never_repeated`

If the data directory is full at a truncation of a dead writer's file, the truncated space is never freed.

- Observed: A dies with a 40 MiB file open, and the data directory is full. B truncates it to 1 MiB, which frees nothing. Ten retentions
  after other space was freed: `40 MiB are used for a file of 1 MiB`. Only a later write to the file frees it.
- Repeats: 5 of 5 runs
- Control: passes (no full disk)
- Cause: From the code: trim_contents swallows every error but a timeout (src/mount/open_file.cc:147), so the reclaimer erases the record
  (reclaimer.cc:113). The trim fails because it copies the abandoned generation.
- Same mistake elsewhere: EMFILE, EROFS, and a certificate that may not write the file (from the code).
- Found by an independent test of the mount's contents, by a model that wrote none of the code.

## Fix

In each tenth of a retention, a mount checks whether the content file of each idle open file still has its name. If not, it refreshes the file
and closes the descriptors of the old generation. That costs one cached `statx` for each open file. Truncating a superseded file before its
unlink would need no check, but a writer that has lost its lock still computes its checksum, and hard links of it would be emptied too.

A failed trim keeps its record, so a later pass or another mount repeats it. It starts no copy that exceeds the free space, which would
fill the data directory at each pass. A record that no mount may trim costs a refused call in each pass.

The scripts are the tests. An `ftruncate` of a removed open file still frees its space only after the last close, because other mounts may read it.
