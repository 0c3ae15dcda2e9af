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
