# The servers' protocol for contents

[contents.md](../docs/design/contents.md) describes the result. This file has the choices, and what was measured.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does a publication travel? | As a mutation, which also has its own number | A call type of its own would save the stored result, and could return the size group. But lock fences, explicit locks and signed handles all act on mutations. The number is still needed, because a client waits out outages that outlast a stored result |
| What does the reply hold? | One number: the generation or the content version | The size group. `MutationResult` is nested in prepared rows of earlier formats, where it cannot grow. A generation that follows the client's previous one already proves that its cache is current |
| Where is the map state in memory? | An encoded string in `InodeRow`, 32 bytes | The struct has over 100 bytes, and every call copies the row. A shared pointer would allocate at each decoding |
| Who computes extents? | The server, from a list of pieces | Extents from the client need a check that each lies within its own payload, and one forgotten case exposes a pack |
| The epoch of an object | The whole number in each extent | An index into a list needs that list on every shard, and a restore must extend it |
| When is a payload inline? | If it ends within 256 bytes | "If the whole file has 256 bytes" depends on the size at the plan, but packing precedes the plan. The bound for each file is the same |
| Truncation and writes in one publication | Not allowed | A large truncation is trimmed later, so the writes would wait for their own publication |
| Who signs? | The authority | The session server would need the store, the extents' trust rules and a second pass over each page |
| A shared lease for readers | None. The size group has the content version | It would be journaled or lost at a failover, and the grant on that group already revokes cached versions |

### A delayed acquisition

The first draft returned the same generation to a client that already held the lease. A client that had forgotten the file would then restart at publication 1, which the server takes for a
repetition: a silent loss. Always starting a new generation is wrong too, since a delayed first attempt would end the lease of the second. The lease therefore stores the sequence of its acquisition,
and an earlier sequence changes nothing. Both faults were found by reading, before any code ran.

### Dead bytes

A checksum covers 32 KiB, so a signed range includes truncated or overwritten neighbours of an extent. The design's review proposed that a truncation rewrites its boundary unit. Then `set_size` would wait
for the store, an overwrite would still leak, and a client that skipped the rewrite would expose bytes that others wrote. Instead the leader reads such units for clients that cannot act as the owner. That costs
it one GET for each such unit, and nothing in the main job, whose files have none. In an earlier prototype one damaged unit failed the whole page, so the failure is now a property of the extent.

A `chown` makes the new owner trusted with the dead bytes of the old one. That is accepted.

### A mount on a copy of a directory store

The review proposed that each mount proves that it sees a rotating token. The leader now reads the last byte of each block instead. That has no state and no window between two rotations. It costs one read for each 8 MiB.

## Recalls

| Option | Cost |
|---|---|
| The holder reads its size group at intervals, as with a data directory | Up to 200 ms of delay, and calls for each idle lease |
| A long poll for each session and shard | 2,000 mounts on 64 shards keep 128,000 calls in flight |
| The journal names the holder's session server | Sessions move, and each move would be a commit |
| **A hint in memory, then a broadcast** | One message usually. One for each server and 100 ms while the holder is silent |

Three faults showed when the scenarios were written down. A holder's answer went through pacing and admission, so a session at its limit of calls looked silent and lost its writes. Each paused
waiter got the lease in turn and then cost the next one a lease. And a holder that kept publishing would never have used up its 30 s, if every publication in progress had stopped that time.

## Retention of a nameless file

The review asked for an hour if the file is leased, because its writer may be cut off. In an earlier prototype a killed mount therefore kept its removed files for an hour. The servers can tell the two apart:
a killed process closes its connection within seconds of its last renewal, while a cut-off one stays connected until TCP gives up after 60 s of silence or more. So the leader asks the session servers. The guess
is wrong if the holder's session server restarts during the partition while other mounts report. The holder then gets `ESTALE`.

A retention that advanced only with reports would never end in a cluster without mounts. So only a file that was once reported open needs reports. Forwarding every mount's empty reports to every shard
would cost 2,000 x 256 calls every 4.5 s. The leaders that need to know ask instead.

## Each rule has a test that fails without it

Each of these was switched off alone in one build.

| Without | Failing test |
|---|---|
| The check for a repetition before that of the holder | `Publications.ARepetitionChangesNothingEvenAfterTheRelease` |
| The end of the lease at a refusal | `Publications.ARefusalEndsTheGeneration` |
| The wait for a trim | `Publications.AWriteBeyondATruncationAwaitsItsTrim` |
| The leader's read of each block | `Publications.ABlockInAnotherCopyOfADirectoryStoreIsRefused` |
| The bound on waiting publications | `Packs.AHungStoreDelaysOnlyPublicationsAndMultipliesNoPuts` |
| The probe of the store | `Recalls.AStoreOutageDoesNotCountAgainstAnUploadingHolder` |
| The pause for a stuck publication | `Recalls.APublicationThatWaitsForTheShardStopsTheHoldersTime` |
| The charge for a committed one | `Recalls.AHolderThatAnswersButNeverReleasesIsBounded` |
| The memory of an overdue flush | `Recalls.ReadersWaitOnceForAHolderThatCannotPublish` |
| The removal of silent waiters | `Recalls.PausedWaitersAddNoLease` |
| Answers that bypass admission | `OverloadedRecalls.AHolderAnswersWhileItsOtherCallsAreRefused` |
| The leader's read of units with dead bytes | `Signing.NoSignedRangeHasTruncatedOrOverwrittenBytes` |
| Its second attempt | `Signing.TheLeaderReadsAUnitAgainAfterWrongBytes` |
| A retention that needs reports | `NamelessFile.RetentionStopsWhileNoMountReports` |
| The question whether the holder is connected | `NamelessFile.ACutOffWriterKeepsItForTheLongRetention` |

## Measurements

`small_files CLIENT_CONFIG COUNT SIZE CONCURRENCY` from `experiments/`, against one server with one shard and a directory store. It was a build with `-O1`, on a host with 32 cores at a load of 70 to 90,
and each row is one run. So the bytes and the counts are meaningful, and the times only relative to each other.

| Files | Size | In flight | Files/s | p50 | Packs | Table bytes for each file |
|---|---|---|---|---|---|---|
| 100,000 | 0 | 512 | 11,304 | 40 ms | 0 | 46 |
| 100,000 | 1 KiB | 512 | 7,082 | 69 ms | 630 | 60 |
| 100,000 | 4 KiB | 512 | 6,944 | 69 ms | 766 | 60 |
| 500 | 0 | 1 | 68 | 14 ms | 0 | |
| 500 | 4 KiB | 1 | 46 | 20 ms | 500 | |

Contents add 14 stored bytes to a file, where the design estimated 45. These files have consecutive names, one size and consecutive offsets, which compress well.

## A wrong assumption

The library accepts a result only if its index in its variant equals that of the call. That holds for the first six kinds. `FileCall` was appended to both variants, which differ in length, so the library dropped
every result and reconnected. The first simulated call found it.

## Not built

A server that alone cannot reach the store keeps leading its shards, and small publications there wait. It logs the store's error. Handing the shards over needs every server to probe the store and to compare its result with its peers'.

## Details as built

[The manual](../docs/design/contents.md) has the overview.

### Objects

| Object | Name | Contents |
|---|---|---|
| Block | `objects/EPOCH/SHARD/BUCKET/INODE.GENERATION.PUBLICATION.INDEX` | Pieces of one file |
| Pack | `objects/EPOCH/SHARD/BUCKET/pack.TERM.INDEX` | Pieces of many files, and a trailer that lists them |
| Base | `BUCKET/INODE[.GENERATION]` | A file that release 0.4 or earlier wrote. It is read-only, and has no checksums |

`EPOCH` changes with each restore, and `BUCKET` spreads the names over 256 directories, in runs of 4,096. A **piece** is one contiguous range of a file. It is divided into **units** at the multiples of
32 KiB, and each unit ends with an XXH3 checksum that is seeded with the inode and the offset. The writer computes it, and every read verifies it. `src/contents/format` defines all this.

### Rows

`src/server/namespace/extent_rows.h` defines them. All are on the shard of their inode.

| Row | Key | Value |
|---|---|---|
| Map state | The last field of the inode | The lease's generation and holder, the latest publication, the content version, the base's size, a pending trim |
| Chunk | Inode, offset / 8 MiB | Sorted extents: inline bytes, a range of a piece, or a hole over the base |
| Object | Its name's numbers | Size, live bytes, and the stamps of its birth and death |
| Pending work | Kind, and inode or object | An index of nameless files, trims, dead bases, and dead and sparse objects |

A file of 4 to 8 KiB with a name of the workloads takes about 70 bytes in a server's tables.

A byte without an extent comes from the base if it lies below the base's size, and is zero otherwise.

The `size` group shows the content version, the generation, the allocated bytes and whether there is a writer. A reader keeps its cached bytes for as long as the version is the same,
so it needs no state on the servers beyond its grant on that group.

### Calls

`src/client/content_calls.h` sends them. The mutations are in `src/common/protocol/mutation.h`, and the others in `file_calls.h` beside it.

| Call | Needs | Effect |
|---|---|---|
| `Create` with a `FileCreation` | As any create | Can acquire the lease, and can omit the name |
| `PublishFile` | As a create, and as a rename to replace a file | Creates a file with its name, attributes and up to 32 KiB in one commit, without a lease. The leader first draws the inode number, on which the checksums depend, and writes the pack |
| `AcquireLease` | Write permission | Recalls any holder, and starts the next generation |
| `UploadSigning` | The lease | Signs the PUTs of blocks. It commits nothing |
| `Publication` | The lease | Atomically writes pieces, punches holes or sets the size. It can release the lease |
| `ReleaseLease` | | Ends the client's lease, and tells which publication committed last |
| `Link` with `should_replace` | As a rename | Gives a nameless file its name, in place of any other file |
| `RecordAccess` | Read or execute permission | Advances an atime that is over a day old |
| `ObjectSigning` | An admin | Signs the GETs of an object of a backup |
| `MapRead` | Read permission | Returns the size group and up to 256 extents of one version, with signed GETs |
| `FlushRequest` | | Asks the holder to publish, and returns the size group |
| `RecallAnswer`, `RetentionReport` | | Show that a holder is alive, and that files are open |
| `StoreQuery` | | Returns the store's location, without its key, and the epoch |

### Publications

- A publication never changes after it is sent. Truncations by the holder are publications too, so a delayed one cannot erase later bytes.
- A repetition succeeds and changes nothing. The inode remembers its latest publication beyond the lease, and checks that first. Once a later generation has begun, a repetition yields version 0, so that its client revalidates its cache.
- A refusal, such as `ENOSPC`, ends the lease in the same commit. So no delayed copy can apply after the client has discarded its bytes. With `can_wait_for_space`, `ENOSPC` and `EDQUOT` do not.
- The request lists pieces, and the server derives the extents. So an extent cannot be empty, or reach another file's bytes.
- With a directory store, the leader first checks that it sees each block. A client that writes to a copy of the store gets `ENODATA`.

A truncation erases up to 16 chunks in its own commit. Beyond that it hides them, and the leader **trims** them in the background. A write into a hidden chunk waits for the trim.

### Packs

The leader packs a payload before it takes any lock. An idle leader writes at once. While a pack is being written, the next one starts after 20 ms or the recent latency of a PUT, whichever is longer, or at 4 MiB.
At most 4 are in flight. A PUT that takes 200 ms and 3 times that latency is repeated once under another name, and the first success wins. A pack whose requests were all refused is deleted at once.

At most 4,096 publications with 16 MiB wait for the store on each shard. The leader refuses further ones, and those whose PUT has failed, and their clients resend them after a backoff.
So a slow store gets no additional requests, and calls that need no contents keep their capacity.

### Delivery of a recall

The authority pushes the recall to the session server that last forwarded a call of the holder. Without an answer it repeats the recall to all servers, at most every 100 ms. A session with open
files keeps a connection even when idle, and its answers bypass pacing and admission. A waiter that stops renewing its session's lease leaves the queue.

| The holder | Loses the lease after |
|---|---|
| Does not answer | One lease duration |
| Answers, and does not release | A further 30 s. That time runs only while the leader's probes of the store succeed, and no publication of the holder is stuck on the shard |

A reader recalls nothing. If the size group shows a writer, it sends a `FlushRequest`, and the holder publishes and keeps its lease. The request waits for one lease duration at most. After such a
timeout, further requests do not wait until the holder has answered one. So a dead writer or a store outage delays `open` and `stat` once.

### Reports of open files

A file with a map state outlives its last name, with link count 0. Calls by handle keep working on it, and no directory counts its bytes. A file that was created nameless, as by `O_TMPFILE`, can be linked once;
no other can. Sessions report their open files every 4.5 s. A bind mount or `O_PATH` sends no open, so every 9 s a mount reports all files of its kernel, and drops the dentries of the nameless ones. The leader erases a nameless file when its **retention**, `content_retention_ms` or 45 s, has passed.

### Signatures

| The certificate | Blocks | Packs | A unit with dead bytes |
|---|---|---|---|
| Can act as the file's owner | Any range | The exact range of each extent, in parts of up to 1 MiB | Is signed too |
| Cannot | The exact range, likewise | The same | The leader reads it, and returns its live bytes. If that fails, only that extent is unreadable |
