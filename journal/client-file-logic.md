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
