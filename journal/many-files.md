# Billions of files

[figures-0.1-storage.md](figures-0.1-storage.md) has the figures. This file has what went wrong on the way.

## The generator

`fieldlock-bench` tracks every name, so a separate program derives names and modes from indexes. Exact recursive
totals prove the count, and samples prove that names resolve.

On one machine a create cost 18 us on the event loops of its three copies, 5.2 us in checkpoints and 4 us in the
client, with a flat profile. So the cluster got many servers of 2 cores. Forwarding between 80 servers would have
multiplied the packets, which the tunnels pay for one by one, so a writer asks `locate` for its directory's authority
and uses a session on that server. No run without this was made.

## What appeared only at scale

- **The slowest server sets the rate.** It fell from 2.3 million files/s in the first 13 s to 1.7 million overall.
  Directories are spread evenly, so writers collect on the slowest machines, whose two cores had no idle time.
  Compaction took 0.38 of the event loop's CPU time on one server and 0.53 on a slow one. Raising the event loops'
  priority to niceness -10 after 1.4 billion files changed nothing visible.
- **Stalls of up to 11 s under saturation**, against 5 s at 300 million files and 0.7 s at 30 million. The log of the
  one server that was examined showed 23 files in level 0, next to the limit at which checkpoints wait, and it gave up
  a shard for 15 s at that time. A server needs a spare core for compaction under sustained bulk load.
- **Space during compaction.** One server held 9.6 GB for 5.2 GB of data.
- **Memory** rose from 208 to 753 MiB per server. After a restart it was 37 to 86 MB of anonymous memory in every store
  measured, so it is caches and buffers and not an index. No heap profile was taken.
- **A restart that never ended** at 3 billion files looked like growth with size. The new process had started while the
  killed one still held its listening socket, and exited with "Address already in use". Five more restarts took 1.6 to
  2.3 s.

## Catch-up

A snapshot used to be change batches, which the receiver's single thread decoded and built into tables. Building
tables runs at about 0.9 million keys a second, under 40 MB/s, whatever the number of senders. That design was replaced
on this estimate and was not timed.

| Option | Verdict |
|---|---|
| Send the store's own table files | They span shards, and RocksDB 7.8 does not ingest files that a database wrote |
| A column family for each shard, exported and imported | A checkpoint would write and sync 60 files |
| The senders build tables in memory and stream the bytes | Chosen. The work spreads over all leaders, and a complete table is a natural point to resume from |

On the 80 servers, a server has only 6 shards. They arrived at 170 MB/s, 83% of the network, for 18 s, and then at
under 100 MB/s. The likely cause is that the senders had reached the inodes, which have fewer bytes per key. The last
shard came from a sender at half speed. The rate per shard remains the limit; splitting a shard's key range over threads would lift it.

That run also showed 25 files in level 0 after five shards. Universal compaction ingests there, so the sixth
installation and every checkpoint would have waited for a compaction of gigabytes. The limit now counts only tables
that span the key range, since a lookup skips the others. With that and 32 shards, catch-up reached 63 to 72% of the
disk's bandwidth, on a store too small to test the limit; a unit test does.

### Several threads for a shard

The segments' boundaries are now planned when the snapshot opens, by bisecting the key space with RocksDB's size estimates,
and four segments are built at once. Their chunks alternate on the wire and name their segment. Building whole segments
ahead and sending them in order would have kept the protocol, but needs either hundreds of MiB for each transfer or
thousands of small files. `figures-0.1-storage.md` has the result, 2.2 to 2.7 times the rate.

- The reproduction confirmed the guess about inodes: with one thread for a shard, the rate fell from about 190 to about
  50 MB/s when the senders reached them.
- What remains is CPU. `snapshot-read` was 27% of the machine and the receiver's writer under 1%. The senders' profile is
  flat: LZ4 12%, `memmove` and `memcmp` 5% each, and the rest in RocksDB's iterators and table builder. Only sending
  table files unchanged would reach a fast disk. Their keys have sequence numbers, which RocksDB 7.8 refuses to ingest.
- **A second cause appeared by accident.** A server that was restarted during a long compaction did not catch up within
  30 s, twice, although it had received 1.5 GB. The compaction started again and took all of level 0, over 24 tables of
  checkpoints. The next checkpoint waited for it, and installations wait for the checkpoint in flight. At billions of
  files that wait would be an hour. Inputs of a running compaction no longer count, and the server was up after 8 s.

### Resuming

The unit is a segment, not a chunk: a table's properties include a session id, so the bytes of two attempts must not
mix. A resumed transfer gets a new id for the same reason.

- The first test failed because a resent chunk reached the restarted server before any heartbeat. It refused the
  chunk, and the leader closed the snapshot. Such a chunk is now ignored.
- Keeping transfers open let a dead follower hold a sender's four slots. Suspended transfers no longer count.
- Resuming from another leader would join two positions and replay the log over the result. It was rejected: a
  checkpoint drops a key that is inserted and erased, which would leave the newer half's copy behind. A change of leader
  costs at most its four shards in transit.

With real processes, a server that was killed after its first segment wrote 809 MB after the restart, of a store of
1,098 MB, and `fieldlock-fill verify` passed afterwards. The simulator reaches a resumption in about 1 of 200 seeds,
so the directed tests in `durability_test.cc` carry most of the coverage.

## The projection for 3 billion files, and the tool that fills a cluster

These are **projections from measurements of release 0.1.0**, which have not been repeated. They come from
one run that stored 3 billion empty files on 80 servers of 2 cores and 8 GiB, with
`--failure-tolerance 1`. Each server held 112 million files, in 47 bytes a file and 59 during compactions. The highest peak of
resident memory was 969 MiB, and a restart took about 2 s at every size.

| For each server | `failure_tolerance` 7 (default) | 2 | 1 |
|---|---|---|---|
| Copies of a file | 15 | 5 | 3 |
| Files stored | 2.8 billion | 940 million | 560 million |
| Store at the measured 47 bytes a file | 132 GB | 44 GB | 26 GB |
| Store at 80 bytes, which allows for sizes, times and less regular names | 225 GB | 75 GB | 45 GB |
| **Disk to provide**: twice that, for a full compaction, and a reserve | 500 GB | 170 GB | 100 GB |
| Resident memory with the defaults | 1 to 3.25 GiB | 1 to 3.25 GiB | 1 to 3.25 GiB |
| Bloom filters of the shards that it leads, at 3 bytes a file | 0.6 GB | 0.6 GB | 0.6 GB |
| Catch-up of an empty disk, 47 bytes a file at 160 MB/s | 14 min | 5 min | 3 min |

- Use an SSD. A stat that misses all caches reads a filter, an index and a data block for the name, and again for
  the inode.
- Set `cache_mib` to 2,048, so that the filters stay cached even when a server leads twice its share. The page cache
  makes use of any further memory.
- Xattrs and symlink targets add their own size. Each directory adds several rows; the measured trees have one
  directory for 1,000 files.
- Catch-up is limited by the senders' CPU, which builds the table files. It needs about one idle sender core for each 20 MB/s, and
  uses at most four for each shard. Measured rates were 65 to 230 MB/s.

`fieldlock-fill` creates files through the client library in constant memory. Each directory gets 1,000 empty files
with names of 44 to 63 bytes, such as `korvath_exome_cohort_sample_0000001_0042_9f3a61c7.bam`; the eight
hexadecimal digits are random. It is not installed, so build it in the source tree:

```
cmake --build --preset release --target fieldlock-fill
export PATH=$PWD/build/release/bin:$PATH FIELDLOCK_CONFIG=DIR/client.toml
fieldlock-fill --directories 30000 create
fieldlock-fill --directories 300000 create --existing-directories 30000
fieldlock-fill --directories 300000 verify
```

| Subcommand | What it does | Main options |
|---|---|---|
| `create` | Creates the tree under `--root`, or extends it. It fails on a directory that exists, so an interrupted run cannot be continued | `--process-count`, `--process-index`, `--writers`, `--calls-per-writer` |
| `verify` | Requires exact recursive totals. Then it stats random directories and files, checks their type, mode and parent, and creates and unlinks a file beside each | `--duration`, `--sessions` |
