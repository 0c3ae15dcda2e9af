# Bug: Writes through io_uring fail with ESTALE beside a stat

Found by an independent test of the mount's fixes, by a model. The script is `tests/reproductions/uring_write_refused_beside_stat.py`.

On one mount, 257 of 8,796 writes were refused. The size of a [store notification](bug-seek-end-under-lock-overwrites.md) counted as
possible although a write had passed it. It no longer does. The script is the test.
