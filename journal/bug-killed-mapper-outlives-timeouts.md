# Bug: The timeouts of a mapping's writebacks add up

A regression of [an earlier fix](bug-killed-reader-discards-mapped-stores.md). Found by an independent test of the mount's fixes, by a model. The script is `killed_mapper_outlives_timeouts`.

- **Symptom.** In an outage, a killed process with 1,024 scattered dirty pages had not exited after 20 timeouts.
- **Cause.** Each writeback request had its own timeout, and the kernel sends about 12 at a time.
- **Fix.** After one has timed out, the file's writebacks fail at once for 1 s. Retained pages are exempt.
- **Cost.** An outage of just over one timeout loses all pending stores of the file, not 12 requests. Both are reported by the same `EIO`.
