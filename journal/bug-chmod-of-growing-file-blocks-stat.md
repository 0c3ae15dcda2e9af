# Bug: After a chmod of a growing file, stat fails with EAGAIN

Found by an independent test of the mount's fixes, by a model. The script is `tests/reproductions/chmod_of_growing_file_blocks_stat.py`.

Each getattr of the [refresh](bug-stale-mode-after-chmod.md) found another mount's growth, and sent a notification that made the kernel
discard its reply. Those replies now have no larger size than the kernel may have, and send none. The script is the only test, and is run by
hand.
