# Damage in the store and the journal

## Problem

After one flipped bit in a table, a listing had 787,824 of 800,000 names, a backup succeeded without 24,000 entries, and a
replica that was rebuilt from that server diverged. RocksDB 7.8.3's merging iterator drops the error of the first block
of a sorted run's next file. Upstream fixed that in pull request 11782, and a second loss of errors around range
tombstones in 11786. Debian 12 has neither fix.

## Scans

| Option | Outcome |
|---|---|
| A newer RocksDB | Not packaged for Debian 12 |
| `ignore_range_deletions` alone | Reports the errors, but returns the old rows of a shard that a snapshot has replaced |
| The same, after compacting the tombstones away | A full compaction at the upgrade and after each installed shard |
| The same, with a `Get` for each key | Right, but a scan over a replaced directory pays a lookup for each old name. Not built |
| Wrapping RocksDB's checksum function at link time | Depends on an internal symbol, and misses short reads |
| **Two iterators** | Chosen |

The iterator that ignores range tombstones drives every scan. Its `table_filter` callback sees each table that it opens.
Only after one with a range tombstone does a second, ordinary iterator follow, to select the live keys. The first reads
every block that the second relies on. An `EIO` that only the second meets is recorded by our file system wrapper.

Upstream's release note also names data loss in compactions. A test corrupts the first block of a table inside a sorted run,
and the compaction of 7.8.3 fails as it should. The test stays, for other versions.

## What else one bit did

| Where | Before | Now |
|---|---|---|
| The length of a manifest record | Taken for a torn write, so the store opened in an older state | Compared with `SEQUENCE` in a read-only open, which deletes no table |
| The journal's last batch | Taken for a torn write. Without replicas, an acknowledged change was lost silently | Compared with `SEQUENCE` |
| The restart count of a table's properties block | An assertion aborted every start: RocksDB parses that block before it verifies it, and Debian builds with assertions | The footer, the metaindex and the properties are verified first |

The third was a surprise. The default run of 252 flips passed, and so did the next 3,900; it appeared in the run after that.
A signal handler around the open was rejected, because it would take any crash for damage.

`SEQUENCE` costs one buffered `pwrite` of 16 bytes after each sync: 1.5 µs in a Python loop. A closing batch at shutdown would be
free, but would not cover a killed server.

With `FIELDLOCK_FLIPS_PER_FILE=900 storage_test --gtest_filter='*EachReadIs*'`, 25,176 of 37,800 flips were reported as damage,
and every answer was right. With the plain iterator and without the journal's `SEQUENCE`, 35 of the default 372 flips fail.

## A valid block in the wrong place

A block's checksum covers only its bytes. With one valid block copied over another of the same size, a scan ended early without an error (first or last
block), or failed an assertion of RocksDB (middle block).

| Option | Outcome |
|---|---|
| Check the order of a scan's keys | Misses a block of another table, and every lookup |
| XOR each table with a stream that depends on a salt and the offset | No memory and no extra file. But RocksDB's own tools could no longer open a store. Not built |
| Page checksums in a table property | The collector runs before the writer has flushed the data. Not built |
| Page checksums beside the table, computed at its first open, unsynced and held in memory | Built first, and replaced in b8fc28b. It missed damage before that open or with a power loss, and took 0.1% of the store in memory |
| **Page checksums beside the table, computed from the bytes that are written or received** | Chosen. They are synced with the table, follow it by a hard link or a rename, and are read for each block |

A block read copies and hashes one more page, and reads its checksums; [store-memory.md](store-memory.md#parts-that-grew-with-the-store) has the times. Each new table needs a second
sync, whose cost was not measured. All 12 placements of the test are damage, for a lookup and for a scan.

### Tables of 0.1.0

They have no page checksums, so their first open compares their blocks with each other.

| Option | Outcome |
|---|---|
| Iterate with `SstFileReader`, and check the order and the count | It hides tombstones and old versions, so the count differs. It fails an assertion at a misplaced block, and never reads the filter |
| Look up a sample of keys after the open | Newer tables hide the keys. Not built |
| **Parse the format** | Chosen. Each data block must lie in its range of the index, each index partition must continue the previous one, and the totals must equal the properties |

The filter matters most: its partitions all have one size, unlike compressed data blocks, and a wrong one makes present names absent. Testing it needs RocksDB's `Hash64`, which
no installed header declares. A build without that symbol fails to link, and a test accepts every table of a random store, because a false report would discard every store at an upgrade.

Verifying 844 MiB with 48 million keys took 5.2 s of CPU time, against 0.3 s for the checksums alone (one run, loaded machine). On the four opening threads, that projects to
3 minutes for 132 GB. What remains undetected is a data block of another table with the same size, key range, entry count and byte totals.

## Rebuilding

A server used to abort, and to start empty when something restarted it. It now executes itself again. That made an old hazard
likely: the snapshots for the first server scan its peers, and find their latent damage. With every replica empty, a recovery
election would serve an empty namespace. A rebuilding voter therefore does not count toward that election's quorum.

The price: two damaged servers of three now need an operator, even if the third has everything. Nothing proves that it
has. Keeping the last log positions from an intact journal could prove it; that was not built.

## Completeness

- A **snapshot**'s receiver verifies every block and the number of segments before it erases anything. The sender counts
  each chunk's range again with a plain backward iterator, because a scan that ends early hides the rows that this one reaches
  first. A stored row count would also find rows that both scans miss. But a `put` does not say whether its key existed, so each
  checkpoint would need a lookup for each changed row. For a million pairs in 4 sorted runs, the second scan took 0.29 to 0.34 s
  of the sender's 0.94 to 1.16 s of CPU time, in three runs.
- A **backup** compares a digest of each shard with that of another replica. Comparing names with their directories' counts
  needs no second scan, but covers only names, and one wrong counter on all replicas would forbid every backup. It is used
  only where a single replica is left.

## RocksDB's defaults

Read in the headers of 7.8.3:

| Option | Finding |
|---|---|
| `ttl`, `periodic_compaction_seconds` | RocksDB picks the default, and 30 days also applies to universal compaction. Both are now 0, so only a scrub reads cold blocks |
| `verify_checksums_before_ingest` | Off. Received segments are now verified by us, where a failure can still be repaired |
| `paranoid_checks`, `force_consistency_checks`, `verify_sst_unique_id_in_manifest` | On, as assumed |
| `paranoid_file_checks` | Off, and stays off: it would read each new table back from the page cache |
| `fail_if_options_file_error` | Off. Harmless, since we never read that file |
| `format_version` of tables | Follows the library. Now fixed at 5, because tables travel between servers |

## Details of the behaviour

A server that finds damage, at its start or later, never answers from it. It restarts itself with the same pid, and repairs its store, serving nothing meanwhile.
A flipped bit in a table, or a corrupt manifest, costs nothing. A bad sector of rows costs the shards that have rows in it. Damage to the last seconds of the journal costs all shards, and so can a bad sector of a table's metadata.
The server keeps what it drops in `data/damaged-*`. It copies the lost shards from the others. `status` lists it as rebuilding until then. Those files stay until you delete
them, or until the server is low on disk space. During the rebuild, it deletes them only while each of its shards has a leader. Only `fieldlock scrub` reads every stored row, so run it
regularly, such as monthly, to find damage before it accumulates. A server whose damage a scrub or a backup has found logs that, and keeps serving
until the others can serve its shards. Several such servers thus restart one at a time.

With `failure_tolerance` 0, a server whose repair finds no damage, as after a transient read error, copies its store and continues if every shard is readable.
That needs free space of 9/8 of the store plus 32 MiB. The old store stays in `data/damaged-*` until you delete it.
Such a server refuses to start if a table's file `N.checksums` is lost, because the table may then hold a misdirected write. Restore a backup, or accept that risk with `touch data/store/ACCEPT-TABLES`.
