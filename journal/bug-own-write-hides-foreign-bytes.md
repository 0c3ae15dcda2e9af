# Bug: A mount's own write hides another mount's bytes

Found by an independent test of the mount's fixes, by a model. The script is `tests/reproductions/own_write_hides_foreign_bytes.py`.

After a write beyond the kernel's size, reads had zeros for another mount's bytes in the gap, also after `fstat`. The [fix of the kernel's
size](bug-seek-end-under-lock-overwrites.md) took everything below a write's end for unpadded. The [same
invalidation](bug-mapped-store-zeroes-foreign-bytes.md) fixes it. The script is the test.
