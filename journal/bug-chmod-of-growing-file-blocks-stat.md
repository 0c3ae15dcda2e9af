# Bug: After a chmod of a growing file, stat fails with EAGAIN

Found by an independent test of the mount's fixes, by a model. Commits fec7497 and e8da3bc together caused it.

## Symptom

A log was open on one mount, while another appended to it. After a chmod, `stat` and `open` took seconds, and 3 of 12 calls failed with `EAGAIN`.

## Cause

The [refresh of the mode](bug-stale-mode-after-chmod.md) repeats a getattr until the kernel applies its reply. Each of those found that the file
had grown, and raised the kernel's size by notifications, which made the kernel discard the reply.

## Fix

A reply to the refresh sends no notification. It shows no growth either: its size is limited to the upper bound of the kernel's size.

In the first version, that bound lacked another thread's store until its notification had returned. A reply in that interval could have lowered
the size after a lock had raised it. This was found by reading, and has no test. The bound now rises before the notification too.

## Tests

`tests/reproductions/chmod_of_growing_file_blocks_stat.py` counts calls to the cluster. Without the fix, six calls needed 11,342 after a chmod
and 192 before it. With the fix they need about 350 and 170. The script's first version asserted a duration, which depends on the host.

## Cost

None is known.
