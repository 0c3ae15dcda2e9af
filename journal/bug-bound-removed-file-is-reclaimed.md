# Bug: bound removed file is reclaimed

The contents of a removed file are deleted while a bind mount or an O_PATH descriptor still uses it.

State: open. Found by an independent test, by a model. Script: `tests/reproductions/bound_removed_file_is_reclaimed.py`.
A cause that was only read in the code is a suspicion.

- Observed, with one mount, no fault and a retention of 1 s: `bind: a read gives EIO; O_PATH: a read gives EIO`.
- Repeats: 2 of 2 runs. Control (ordinary descriptors stay open): PASS.
- Cause (read): `Reclaimer::run_reports` (src/mount/reclaimer.cc) reports only the `OpenFileTable`. These references send no open request, and appear only in the `NodeTable`.
