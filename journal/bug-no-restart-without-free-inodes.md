# A server did not restart without free inodes

Found by an independent test of the operator's tools, by a model. Another program used up the inodes of a server's file system. `status` did not warn, and the next start ended with
`cannot write .../pid: No space left on device`.

- **Cause.** The reserve was one file, and `SpaceManager::measure_space` counted only bytes.
- **Fix.** `reserve-inodes/` holds 64 empty files. A running server deletes 40 of them when fewer than 24 inodes are available, and a start deletes the rest. With fewer than 64 available, the disk is low.
- **Test.** `no_restart_without_free_inodes`.
- **Cost.** 65 inodes, and one `statvfs` and one `access` every 100 ms.
- **Limits.** As with bytes, a program that keeps filling the disk takes the released inodes too. The reserve is on the file system of `data/`, which may not be that of `pid`.
