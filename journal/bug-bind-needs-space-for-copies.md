# Bug: bind needs space for copies

`bind` never completes if a file that was extended since the backup is larger than the free space.

State: open. Found by an independent test of the operator's tools, by a model. Script: `tests/reproductions/bind_needs_space_for_copies.py`.
A cause that was only read in the code is a suspicion.

- Trigger: no fault. The files that were extended since the backup, by however little, are together larger than the data directory's free space.
- Observed: `cannot examine the data directory: No space left on device`. The partial copy stays in quarantine and fills the file system, so the repetition fails
  earlier, with `cannot write .../identity.toml.HEX: No space left on device`. `the restored cluster cannot be mounted`, and the directory has no epoch, so neither can the old one.
  By the code, deleting the partial copy leads to the same failure again. Only more space, or cutting content files by hand, ends it.
- Repeated: 2 of 2. Control (nothing is appended): PASS.
- Cause (read; the control confirms it): `Quarantine::copy_file` (src/cli/contents/quarantine.cc) copies the whole file with `sendfile`, checks no free space, and keeps its output
  after an error. `run_bind` writes the epoch only after all copies. Each repetition also copies everything again, into a new `quarantine/TIME`.
