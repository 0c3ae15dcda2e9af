# A client's file logic

## Problem

Contents became immutable objects under a fenced commit. The client's side of that has the most states: buffers, uploads, commits, recalls, a map that
relocation changes, and a kernel cache above it. The mount's earlier code for contents used threads and blocking calls, so only real-time tests could
reach it, and most of the known losses of data were there. An earlier prototype of the new path had two further faults: it acknowledged an `ftruncate`
that it discarded later, and its large writes were up to twice as slow as the data directory's.

## Threads

| Option | For | Against |
|---|---|---|
| Blocking code with a mutex for each file | It matches the FUSE threads | The simulator cannot run it |
| One event loop, to which FUSE threads post | No lock | Each buffered write crosses cores twice. The prototype of the page cache measured about 80 µs for that, against 20 µs for a whole append |
| **One scheduler under one mutex, which any thread enters** | The simulator runs the same code, and a write has no thread switch | Copies and checksums of all files share one core |

The second option was not built. The shared core limits a client to a few GB/s; several schedulers, selected by inode, would lift that.

## The shared lease is local

The prototype of the page cache had a shared token on the servers, which every writer recalled. But the contract lets a descriptor read older bytes until its next
open, stat or lock. So a reader only pins a version, and recalls its own pages when it learns of a newer one. Readers then cost the servers nothing, a paused reader delays no
writer, and a stat elsewhere makes a writer publish without dropping its pages.

The price is that a pinned version's objects may be deleted, and that its map cannot be read again. Both end the lease. Beside a busy writer, a read could then be
repeated for ever. Two rules prevent it: the next grant comes with the map page that the read missed, and a recall waits up to 500 ms for the first read.

## Truncations

A truncation is a layer in the same queue as writes, so it needs no special ordering. The rule that the earlier prototype broke is in the interface: the method is
`start_truncation`, and only a `flush` permits the acknowledgement.

## Large files

`fieldlock-file-stream` alternates 16 threads of plain 8 MiB requests with `publish` and `read_to` of one file of 1 GiB. The build had `-O1`, and the machine's 32 cores had a load
of 70 to 90, so only the ratios and the CPU times mean much. Each cell has three rounds, in MB/s.

| Store | Version | Plain PUTs | `publish` | Its CPU s/GB | Plain GETs | `read_to` |
|---|---|---|---|---|---|---|
| MinIO on loopback | Fresh buffers | 321, 386, 311 | 267, 215, 197 | 2.1 to 2.4 | 490, 638, 765 | 456, 555, 695 |
| MinIO on loopback | Reused buffers | 377, 358, 265 | 327, 304, 281 | 1.2 | 547, 632, 614 | 544, 525, 472 |
| Directory | Fresh buffers | 587, 731, 831 | 290, 289, 331 | 4.8 to 4.9 | 1,099, 1,213, 2,030 | 912, 1,187, 1,567 |
| Directory | Reused buffers | 1,552, 2,224, 992 | 958, 620, 417 | 1.4 to 4.1 | 1,665, 2,125, 1,389 | 2,051, 1,535, 1,816 |

The wrong guess was that one copy and no concatenation would be enough. `perf` showed 1.4 s/GB on the writer's thread, mostly page faults within that copy. `UnitPool` reuses the buffers.
The same change lets every thread that enters the loop run its completions; the two were not measured apart.

Writes to a directory still reach only 28 to 62% of the plain PUTs. The plain PUTs themselves took 0.7 to 3.3 CPU s/GB there, mostly for the kernel's fresh pages, so these runs cannot
tell whether the one writing thread or the commits in order are the limit. That needs an idle machine.

## The checker

A history of byte reads and writes would need a search for its order. Instead each change has its own mtime, which a client's view shows. So a lease names one state in a tree
of all changes, and each read is compared with exactly that state.

Its first runs found two bugs:

- The library took every result of a file call for malformed, because their variants have different indexes.
- A file whose page cache was destroyed during a revocation never granted another lease. It failed 9 of 80 seeds.

## Planted bugs

Each ran alone. The four columns count the failed seeds of `ContentFaultTest`. The last tells whether a `FileScenarioTest` failed too.

| Bug | No faults, of 10 | Store, of 20 | Mounts, of 20 | All, of 30 | Scenario |
|---|---|---|---|---|---|
| File: a GET that a commit has overtaken is cached | 1 | 2 | 1 | 0 | No |
| File: no checksum is verified | 0 | 4 | 0 | 4 | Yes |
| File: an upgrade keeps its view although generations were skipped | 10 | 20 | 19 | 29 | Yes |
| File: a lost lease marks no handle | 0 | 0 | 1 | 0 | Yes |
| File: compaction drops the layer's own writes | 10 | 20 | 19 | 27 | Yes |
| File: a flush does not wait for a truncation | 0 | 6 | 1 | 14 | Yes |
| Packs: a failed PUT counts as written | 0 | 17 | 0 | 20 | Yes |
| Packs: a hedged pack deletes its winner | 0 | 6 | 0 | 10 | No |
| Collection: the sweep deletes names that are not closed | 1 | 7 | Not run | Not run | Not run |
| Collection: a relocation replaces extents of any object | 0 | 1 | Not run | Not run | Not run |
| Collection: no dead pack is deleted | 10 | 20 | Not run | Not run | Not run |

The first eight ran before collection was part of the runs. Any change of the servers shifts these counts.

## Details as built

[The manual](../docs/design/client-files.md) has the overview.

### Classes

| Class | Job |
|---|---|
| `FileTable` | The files of one session, their common budgets, and the routing of recalls |
| `ContentFile` | The handles and the lease of one file |
| `Publisher` | Its changes, from the buffer to their commits |
| `PublishedView` | One published version: the cached extent map, the cached bytes, and the GETs |
| `ContentService`, `ThreadedFile` | The same for programs with threads |

The logic is single-threaded. A `ContentService` guards it with one mutex, which any thread takes directly, so a buffered write costs no thread switch.

### States of the lease

While a client has a lease, the size and bytes that it sees change only by its own calls. Before a lease ends, the page cache writes back and drops its pages.

| Mode | Is | Ends when |
|---|---|---|
| Shared | A pinned content version. No server knows of it | A refresh, an upgrade or a map read finds a newer version |
| Exclusive | The journaled [write lease](../docs/design/contents.md#the-write-lease) | The client releases it, or a writer elsewhere recalls it |

An open, a stat and a file lock **refresh** the file: they compare its size group with the pinned version, and ask a writer elsewhere to publish. That writer keeps its lease and its pages.
A release lowers the lease to a shared one at once, and travels with the last publication. An upgrade keeps the pages if the new generation follows the pinned one.

A lease is held for at least 1 ms. A shared one also waits up to 500 ms for its first read, so that a reader beside a busy writer makes progress.

### Layers

A write is copied once, into buffers of one checksum unit each. Those buffers become the parts of the PUT. The open **layer** of changes is **sealed** when:

| Event | Detail |
|---|---|
| A flush or a recall | Up to 32 KiB waits for the earlier commits, so that concurrent syncs share one |
| Time | After 0.7 s, or 2.5 s with more than 32 KiB, but only once the earlier publications have committed |
| Size | At 8 MiB. With four publications in progress at 32 MiB, so that commits do not limit a stream. Also at 56 chunks or 2,048 ranges |
| A truncation or a hole | Each is a layer of its own. Callers acknowledge it only after its commit |

A sealed layer takes no further change, and becomes one numbered publication. Layers upload in parallel, and commit in order. So a crash leaves a prefix of the changes. A hole of more than
63 chunks takes several publications. A publication carries the file locks that its writers held when they wrote.

| Limit | Value | At the limit |
|---|---|---|
| Unpublished bytes of a file | 128 MiB, or 64 layers | Its writers wait |
| Unpublished bytes of a client | 512 MiB | All files publish, and all writers wait |
| PUTs in flight | 32 | Uploads queue |
| Cached bytes | 256 MiB | The oldest are dropped, and first those that a stream has consumed |

### Compaction

The holder compacts by writing published bytes again.

- An append includes each preceding extent that is at most twice as long as the bytes after it, up to 1 MiB. It uses only cached bytes, so it waits for no GET.
- If a chunk would get 256 extents, the publication includes the shortest range that leaves 128. Holes in that range become zeros.

Scattered small writes therefore cost many times their bytes. Images of virtual machines do not suit this store.

### Reads

A read takes the newest layer's bytes, and the rest from the pinned version. It fetches whole units and verifies each. Up to eight sequential readers of a file get readahead: four times
the bytes that they have read, up to 64 MiB, in GETs of up to 4 MiB.

### Failures

| Event | Result |
|---|---|
| The servers or the store do not answer | The call waits, with a backoff of up to 1 s, until its caller cancels it. Nothing is discarded. Each PUT takes a new name |
| A GET finds no object, is denied, or has a wrong checksum | The reader reads the map at the authority, which also signs again. The fifth such failure gives `EIO`, for those bytes only |
| That map has a newer version | The shared lease ends, and the read is repeated under the next |
| The store, the servers' disks or a quota are full | Flushes and writes fail, and the buffer stays, with an attempt every 0.5 s. Only a release, or the limit of all buffers, ends the lease, with `ENOSPC` or `EDQUOT`. A truncation that cuts off all waiting changes replaces their publications |
| The store denies a PUT, as with a wrong clock or key | It waits as in an outage. The mount's log and the message of a timeout name the cause |
| The servers refuse a publication otherwise, or another client has broken the lease | The lease ends, with `EIO` |

Such an end discards the unpublished changes. Every handle that was open for writing then gets the error from all its later changes and flushes. New handles start from the published state.

### Simulation

`tests/simulation/contents` runs this logic on two to four mounts, with real servers, their packs and their collection, and a faulty store in memory. A mount can pause after any step of its loop.

The checker records each change as a state in a tree, since a mount that loses its lease continues a branch that is never published. It requires that:

- all states that a flush or another mount has confirmed lie on one path;
- each read returns exactly the bytes of the state that its lease has pinned;
- a refresh or an acquisition includes every confirmed state, and without faults every buffered write too;
- a change fails only with `EIO`, and only if its mount could be silent while another wrote that file;
- after the faults, every call ends and a scrub finds no problem;
- once the files are removed, the store becomes empty.

```sh
FIELDLOCK_FIRST_SEED=1000 FIELDLOCK_SEED_COUNT=500 build/release/bin/contents_simulation_test --gtest_filter='ContentFaultTest.*'
```

`FIELDLOCK_TRACE=1` prints each event, and `FIELDLOCK_PRINT_PROBES=1` the counts of rare branches.
