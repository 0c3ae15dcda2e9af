# Bug: A mapped store replaces another mount's bytes with zeros

Found by an independent test of the mount's fixes, by a model. The script is `tests/reproductions/mapped_store_zeroes_foreign_bytes.py`.

After two writes beyond the kernel's size, a mapped store zeroed 99 of another mount's 198 fsynced bytes. [Cached
writes](bug-io-uring-ignores-position.md) caused it: the kernel zeroes the gap before each, and the first write made the page's image forget
the padding after it.

The padding now stays, and such a write or allocation drops the page before its reply. That costs one invalidation. The script is the test.
