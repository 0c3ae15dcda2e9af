# One transient read error stopped a server without replicas permanently

Found by an independent test of the repair in place, by a model. With `failure_tolerance` 0, a sector read wrongly once during a scrub. Each later start refused the intact store.

## Cause

The repair fails if every page matches its checksum. A server with replicas then copies its readable shards. One without replicas gave up before that step.

## Fix

It makes the copy too, and uses it only if no shard is lost. It writes no `rebuilding` marker. Just deleting `DAMAGED` was rejected: damage that is in no page, such as a table that was corrupt before its checksums were computed, would then be served again without a check.

## Cost and what remains

The copy needs free space of 9/8 of the store plus 32 MiB. Without that, the server still refuses to start, and logs both sizes. The old store stays in `damaged-*` until the operator deletes it. If a shard is really lost, each refused start first copies the others.

## Tests

`transient_read_error_stops_sole_copy` and `DataDirectoryTest.CopiesTheOnlyCopyIfThatLosesNoShard`. Both failed before the fix.
