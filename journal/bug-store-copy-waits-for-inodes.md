# Bug: The copy of a damaged store waits for free inodes

State: fixed. Found by an independent test of the store's repair, by a model. The script is `store_copy_waits_for_inodes`.

- **Symptom.** With 6 to 60 free inodes, the server logs "waiting for disk space" until an operator frees some. Nothing is lost.
- **Cause** (by reading). `require_space_for_copy` checks only bytes, and the creation of each staged table is repeated while the disk is full.
- **Fix.** The copy requires inodes too: four for each table that it may write, and 32 more. Without them the server rebuilds all shards, or exits if it has no replicas.
