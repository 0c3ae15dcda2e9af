# Bug: `EIO` on the store's manifest starts no rebuild

State: open. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `unreadable_manifest_not_rebuilt`

An unreadable sector in the store's MANIFEST stops the server at every start, instead of starting a rebuild.

- Trigger: reads of the store's MANIFEST fail with EIO, as for a bad sector (injected with `strace -e inject`).
- Observed: `error: cannot open server-2/data: store ...: IO error: While reading file sequentially: .../MANIFEST-000013:
  Input/output error`, and exit code 1. It does not rebuild.
- Repeated: 3 of 3. Control (the same EIO on a journal segment; the server rebuilds): PASS, 2 of 2.
- Cause (read in the code): only `NewRandomAccessFile` maps EIO to Corruption (nonblocking_file_system.cc). Files that
  RocksDB reads sequentially give IOError, which src/server/storage/rocks_database.cc:35 takes for the kind `io`.
- Same mistake (each seen once in a damage matrix): `CURRENT`, `IDENTITY`, the empty `*.log`, both `SEQUENCE` files (whose
  deletion is harmless), `identity`, and the listing of `journal/` and `store/`.
- Found by an independent test of replication, disks and membership, by a model that wrote none of the code.
