# Bug: A moved append in the page cache takes the whole timeout

A regression of [an earlier fix](bug-zeros-beside-append-after-truncation.md). Found by an independent test of the mount's fixes, by a model. The script is `moved_cached_append_spins_until_timeout`.

- **Symptom.** Beside a mapping and truncations on another mount, an append took the timeout of 8 s.
- **Cause.** `prepare_excess_size` dropped the pages until no read had padded one, and the mapping read its page again during each wait of 20 ms.
- **Fix.** A cached write makes 8 attempts. It then raises the size, as its reply did after the timeout.
- **Remains** (by reading). After the last attempt, a read can see that page's padding until the following setattr.
