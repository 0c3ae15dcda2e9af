# Audit: work or a message whose size users control, done in one step

[Stored results](stored-results.md) stopped the cluster because one step outlasted an election timeout, and one message
exceeded the frame limit of 64 MiB. This audit read recovery, handover and expiry for the same kind. Sizes are
computed from the limits, not measured.

## Changed

| Where | Size | Now |
|---|---|---|
| Recovered rows: one hash map, sorted and restored at once | Unbounded | Merged page by page, restored in slices of 1,024 |
| Decisions and prepared transactions at recovery | Up to all mutations in flight | Slices. Inquiries wait until every prepared lock is held |
| Inquiries about prepared transactions | The same | 4,096 for each check |
| Unreported parts at recovery | Unbounded while a parent's shard is down | Slices, after the shard serves |
| Expiry, and a floor that jumps | All results | Slices, with a wait for the commit after 16 |
| Results in a split, merge or `rmdir` | All results | One triple for each shard |
| A handover that 0.1.0 prepared | One frame | Installed in slices |
| Concurrent splits, as after adding servers | 100,000 entries for each directory | 100,000 for each shard |
| A fragment that is too large to split | Its names were recalled each second, for nothing | Not attempted |
| Recall of a directory's names or absent names | 131,072 keys for each holder | 512 keys for each step |
| Repetition of unanswered recalls | All of them, every 50 ms | 1,024 for each holder and check |

## Bounded by a constant, and unchanged

| Where | Bound |
|---|---|
| One fragment move | Half of 100,000 entries: 14 MB with the longest names. It is the largest step left, and must become incremental before that limit is raised |
| Decoding a prepared handover of 0.1.0 | One frame, once for each term until it is applied |
| Reassertion | 131,072 keys for each shard, about 2 MB |
| Absent names | 4,096 directories, 32 recalls at once |
| Registered holders | One row for each server |
| Closing a session | Its grants end with an epoch number; it walks only its unacknowledged revokes of one lease |
| Discarded replicas, evicted grants, revokes | Swept in slices already |
| Explicit locks | 256 for each session, 8,192 for each inode; not read at recovery |
| `rmdir` | One part for each shard |
| A log entry, an append | An entry closes at 2 MiB plus one change; a message takes no further entry at 512 KiB |
| Log replay | Yields between entries, after 2,048 changes |

Not covered: an entry above the frame limit that 0.1.0 had already put in a leader's log. It needs a handover between two
shards of one server, and could not be replicated by either version.

## The simulator

It charged no time for work, so none of this could fail there. A step now occupies its server for 5 ns for each byte sent
or received and 2 µs for each row that passes a `WorkSlicer`, and a frame above the limit aborts. Work that neither
passes a slicer nor makes bytes is still free. A fifth of the seeds shrink the retention and the row limits of results.

## A disk is current once its server is up

The simulator had counted a replaced disk as current only when its server also knew the newest membership, which
`docs/reference/promises.md` does not require. The difference was a product fault: a server whose disk predates its own addition
belongs to no group in the membership that it knows, so "confirmed in all its groups" held at once. An operator who waited
for `up` would then replace the next disk.

Trusting any peer's status was rejected, because that peer or its message can be outdated too. A server without a confirmed replica
now asks members until one that has a read lease answers with a version that it has, addressed to its incarnation.
`CurrentDiskTest` fails without this. None of 391 random seeds did, even with the weaker assumption.
