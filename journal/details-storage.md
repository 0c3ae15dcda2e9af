# The rules and constants of storage

This is the full text of [the design page](../docs/design/storage.md) at protocol version 5, before it was shortened. It is not kept up to date.

A server keeps one journal and one store for all its shards. A write is acknowledged once a quorum has synced
it to the journal. A checkpoint later moves the net effect of many log entries into the store, and the journal
is then trimmed.

| Data | Format version | Where the version is stored |
|---|---|---|
| Journal segments, and the change batches in them | 3 | Each segment's header |
| Store | 3 | The key `FF FF 'V'` |

A server also reads versions 1 and 2, and marks both parts as version 3 when it opens them. Releases 0.1 and 0.2 then refuse the data.

Varints, strings and variants below use the encoding of `src/common/base/codec.h`.

## Errors

Opening either part can fail in three ways:

| Kind | Cause |
|---|---|
| `io` | Permissions, or another process that has locked the directory |
| `incompatible` | Another format version |
| `damaged` | Synced data is corrupt or missing; see operations |

Opening the store does not read every block, so a lookup, a scan or a compaction can find damage later: a wrong checksum, a missing
table, or `EIO` from a read. It returns no result. The server writes the file `DAMAGED` and restarts itself, and that open fails as
`damaged`. The server then repairs the store.

A scrub or a backup reads all replicas at once, so it can find damage on several servers. Such a read only fails and writes `DAMAGED`. The server announces that in its status, and restarts
after one lease at the earliest, once each of its shards has a quorum of other servers that can lead. Those with a lower id and damage of their own do not count. Any other read that finds damage restarts it at once.

A write waits while the disk is full. Any other I/O error, and any failed sync, stops the process.

RocksDB's checksum of a block covers neither its offset nor its file, so it would accept a valid block that a misdirected write put in the place
of another. Every read of `N.sst` therefore also verifies **page checksums**: 32 bits of XXH3 for each 4 KiB. They are computed from the bytes that are written or
received, synced to `N.checksums` before the table joins the store, and read from there for each block.

If that file is missing or invalid, opening the store verifies the whole table. Each block must have a valid
checksum, and keys within its range in the index, the first of which the Bloom filter contains. The count and the sizes of the entries must equal the table's properties. That
misses only a data block of another table with the same size, key range and totals, so the old file must also confirm the table: either all its checksums match, or their hash does. Otherwise the table
is damaged. Only the file `ACCEPT-TABLES` waives that confirmation, until the store has opened. The upgrade from 0.1.0, which wrote no checksums, creates it, and so can an operator.

A corrupt or missing end of a log looks like a torn write. The journal and the store therefore each have a file `SEQUENCE`, with
the last durable sequence number and its XXH3 checksum, 64 bits each. A journal or a RocksDB manifest that ends earlier is damaged.
With `failure_tolerance` 0, and during a change from or to it, the journal syncs its file after each batch, so a commit takes two syncs. Otherwise it
does not, and after a power loss the file may not cover the last seconds. Replication covers those, because it treats every restart as a possible rollback.
Without replicas, a corrupt or missing `SEQUENCE` is damage too, unless its directory has no `identity`, as after an earlier release.

### Repair

A server that cannot open its store reads every page of every table, and repairs the store in place. Only the shards that lose rows count as lost, and it keeps its journal.

| Damage | Remedy | Lost shards |
|---|---|---|
| One bit in a page of a table | The page's checksum identifies the bit | None |
| The checksums or the hash in a table's `N.checksums`, but not both | It is written again | None |
| `CURRENT` or the manifest | Each manifest has a copy, `COPY-MANIFEST-N` | None |
| A page of Bloom filters | Its blocks become zeros, which match every key | None |
| A page of rows | Its blocks become zeros, which hold no rows. An empty file `INCOMPLETE-SHARD` first marks each shard for erasure by the next open | Those with rows in the page |
| Anything else | The server opens the store read-only, builds a snapshot of each shard into the new store `salvage/`, and exchanges the two directories | Those whose snapshots fail. All, if the positions are unreadable or the copy has no room |

A data block holds rows of one shard, and the table property `fieldlock.shards` lists a table's shards. A table of 0.3.0 or earlier has neither, so its rows are cleared only if
the index allows at most two shards in the block. With `failure_tolerance` 0, only the remedies without loss apply, which includes a copy of every shard.
Without room for 9/8 of the lost shards plus 8 MiB, the server discards the whole store. The file `REPAIRING` lets a repair finish after a crash.
Until a table's new checksums are durable, an empty file `REWRITING-TABLE-PAGE` marks each intact page that a cleared block shares with another.
If a remedy fails with an error that is not damage, such as `ENOSPC` or `EACCES`, the server exits, and its next start tries again. `EIO` from a table counts as damage.

A damaged journal is replaced with an empty one. The server keeps its store, and every shard counts as lost until a leader has confirmed it.

## Disk space

Only a compaction of the whole store frees the space of deleted rows, and it needs room for its output. A server that filled its disk could
thus never free it, so growth stops while that room remains. A server measures its disk every 100 ms. Operations describes what clients see.

| State | Available space | Effect |
|---|---|---|
| Low | Under 9/8 of the store plus a margin. The output of running compactions counts as available | The store is compacted after it has changed, for at most half of the time. Incoming snapshots wait until replaced shards are compacted away |
| Critical | The same with half of the margin | Also, a rename that replaces nothing needs a new name that is a part of the old one, because an equally long name can compress worse |
| Full | Under 4 MiB, or a write is waiting | The server also gives up its leaderships, and is sent no snapshots |

The margin is 256 MiB or 5 times `checkpoint_mib`, whichever is larger, and at most a quarter of the disk.

- The tables that hold only rows of a shard that the server gives away are deleted as soon as no older snapshot and no compaction reads them. A compaction frees the rest, and those in level 0.
- RocksDB's file `LOG` drops the lines that do not fit.
- A compaction with over 1 MiB of output gives up before it takes the last 8 MiB. Without room for a copy of the store, a full one is attempted only after deletes, and the newest small tables are merged among themselves.
- The file `reserve` occupies 24 MiB plus the store's size, at most 128 MiB and an eighth of the disk. It is released when less than that
  is available, except for 4 MiB that only a start releases.
- The directory `reserve-files` holds up to 16 empty files with 1 MiB of blocks each, at most a sixteenth of the disk. One becomes a journal segment if none can be allocated. The last four are for the files of a start.
- The directory `reserve-inodes` holds 64 empty files. With fewer available inodes than that, the disk is low. Under 24, the files are deleted, except for 24 that only a start deletes.
- A new journal segment, the spare segments, and the journal's growth between two checkpoints each take at most an eighth of the available space.

## Change batches

A log entry's payload lists key-value changes in ascending key order. An empty payload has none.

    payload = 0x00 body | 0x01 varint(body size) LZ4-block(body)
    body    = change*
    change  = varint(shared prefix size * 4 + kind) string(key suffix) [string(value)]

The prefix is shared with the previous key. The kinds are 0 (put), 1 (put of an absent key) and 2 (erase, which
has no value). A body of 256 bytes or more is compressed if that saves an eighth, but leaves over a sixteenth: the limits on logs count
compressed bytes, and must bound the decompressed ones too.

## Journal

The journal is a directory of files named `GENERATION.segment`, with a 16-digit hexadecimal generation. The
header and each batch start at a multiple of 4,096 bytes and are padded with zeros, so a torn write cannot
affect an earlier batch. Header fields are 64-bit little-endian integers.

| Part | Fields |
|---|---|
| Segment header | `FLCKJRNL`, format version, generation, random salt, checksum of these |
| Batch header | Offset in the segment, first sequence number, trim sequence number, body size, body checksum, checksum of these |
| Batch body | A vector of `JournalRecord` (`src/server/storage/journal.h`) |

Checksums are XXH3-64, seeded with the generation XOR the salt. The old batches in a recycled file are
therefore invalid.

### Writing

A batch costs one write and one `fdatasync`, with direct I/O where the file system supports it. A second thread
prepares the next segment: it recycles a trimmed one, or, while the journal grows, fills a new file with zeros over
up to a second. Segments double in size from 1 MiB to 32 MiB. A batch extends its segment if it is larger than a segment or if the next is not ready.

A checkpoint trims the journal. Without commits, 64 syncs do so too. A trim takes effect after the next batch, which records it. Up to eight trimmed segments wait for reuse as
`.spare` files, so the journal can occupy about 320 MiB beyond its untrimmed records. A file is renamed to
`.segment` only after its new header is synced.

### Recovery

Recovery reads the segments from the last one back to the last batch's trim sequence number, and continues in a new segment. An unreadable block counts as zeros.
It reports damage if, in those segments:

- a segment header is invalid;
- a valid batch header follows an invalid batch whose records are not trimmed;
- sequence numbers have a gap;
- the first record is later than the last batch's trim sequence number;
- the last record is earlier than the number in `SEQUENCE`.

## Store

The store is one RocksDB database. Shard numbers are two bytes, big-endian.

| Key | Value |
|---|---|
| Shard number, the shard's own key | The shard's value |
| `FF FF 'P'`, shard number | The index and term of the last entry that the shard's state includes |
| `FF FF 'V'` | The format version |

### Checkpoints

A background thread decodes each shard's payloads, keeps the last change to each key, and drops keys that were
both created and erased. It writes the rest and the new positions to a table file in `staging/`, which RocksDB
ingests atomically. The database uses neither its memtable nor its write-ahead log. A checkpoint waits while
level 0 has 24 files of checkpoints that are not being compacted. A checkpoint that has grown during a backlog is divided by shards among up to four threads,
one for each 5/9 of `checkpoint_mib`. Their files are ingested together.

Compaction is universal. A full compaction rewrites the whole store, so the store can use under half of its disk.
No compaction starts by age. A full one also starts when at least 100,000 keys and a fifth of all are tombstones, and their number has grown by under 1/16 in 12 s. The threads that write checkpoints, read snapshots and compact run at niceness 5.

Background writes share the disk with the journal, so they are spread out:

- A compaction starts at 9 to 13 sorted runs, depending on the server id, so that replicas do not compact at once.
- Tables go to the disk in slices of 128 KiB, at least 0.5 ms apart.
- An obsolete table is renamed to `.sst.trash` and truncated in steps of 4 MiB, at 256 MiB/s.

### Reads

The event loop reads from RocksDB's block cache, and from the page cache through `preadv2(RWF_NOWAIT)`. A read
that would wait for the disk moves to a read thread. Point reads get up to 32 threads and scans up to 8, which start on demand and take the
shards in turn. A scan that has skipped 4,096 deleted keys in a row goes back to its queue, and continues in the same snapshot. On a file system without `RWF_NOWAIT`, every
block cache miss does.

The block cache holds data blocks and 4 KiB partitions of the indexes and Bloom filters (12 bits per key). Each
table file, of up to about 64 MiB, also holds two file descriptors. The table of a
checkpoint has one filter block and one index block, which stay in the cache.

A create looks up a name that is absent. After 4,096 such lookups in one directory of a shard, or more in a large one, a
background scan builds one Bloom filter of its names, and checkpoints add theirs. Later lookups then skip RocksDB. These
filters get an eighth of `cache_mib`, and take a tenth of the names' stored size. A full filter stays in use while a larger one is built.
A filter is dropped at twice its capacity, when it has had no lookup between two checkpoints, and when a snapshot replaces its shard.

### Snapshots

A snapshot is a sequence of **segments**: table files of 16 to 128 MiB that hold a shard's pairs in key order. The
sender builds four at a time in memory, on 4 to 16 threads for all shards, and streams their chunks. The receiver
only writes the bytes, and keeps each complete segment as `received/SHARD-SNAPSHOT-INDEX.sst`, also across a restart. The next snapshot of that shard
deletes them, and opening the store deletes those older than a day.

The sender counts each chunk's pairs again with a backward scan, and takes a difference for damage to its store.
The receiver verifies the checksum of every block and the number of segments. The transfer resumes at the first segment that is corrupt or missing.

Installing takes two atomic steps: the first deletes the shard's keys and position, and the second ingests the
segments with the new position. A crash between them leaves the shard with no state. Opening the store empties
`staging/`. Ingested segments start in level 0, so a server compacts its whole store after it has caught up.

## Fuzzing

`storage_test` flips seeded bits in every file of a store and a journal, and expects each read to be right or to report damage. For a longer run:

    FIELDLOCK_FLIPS_PER_FILE=900 build/release/bin/storage_test --gtest_filter='*BitFlip*'

`journal_fuzzer` covers segments and change batches, and `wire_fuzzer` covers client and peer messages. The
`asan` preset builds them, and its tests include a short seeded run of each. For a longer run:

    cmake --preset asan && cmake --build --preset asan --target journal_fuzzer
    build/asan/bin/journal_fuzzer -max_total_time=600
