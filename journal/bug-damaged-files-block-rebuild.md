# A server's damaged files took the space of its rebuild

Found by an independent test of the servers, by a model. In `damaged_files_block_rebuild`, a server with a store of 500 MiB and 200 MiB available finds one bad block, moves
its store to `damaged-*`, and then waits for space forever. 0.2.0 has it too.

Cause: the files were deleted only after the rebuild, which needed their space.

Fix: a rebuilding server that is low on space deletes them as soon as each of its shards has a leader, which holds every committed entry. Without a leader they may hold the only
copy of a change, and stay.

The same test found two more by reading:

- If recording the end of the rebuild failed, as with `ENOSPC`, the marker `rebuilding` stayed, so the next start counted as a loss of data. It is now retried each second.
- A crash between the two renames that replace a damaged store left that store in `salvage/` for good. The next start moves it to `damaged-*`.

Tests: `DiskSupervisorTest` and `DataDirectoryTest.CleansUpAfterACrashDuringASalvage`. The script is heavy, and is run by hand.

Cost: on a low disk, the damaged files are gone before the rebuild has ended.
