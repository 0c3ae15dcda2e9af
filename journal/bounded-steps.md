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
| Concurrent splits, as after adding servers | 100,000 entries for each directory | 4 slices for each shard |
| One fragment move | 100,000 entries, half of them in a split: 14 or 28 MB with the longest names | [Slices](#fragment-moves) of 4,096 entries |
| The end of file lock leases | 1,048,576 locks in one sweep, as after the failure of a rack | 1,024 for each step. The first journals that the lease has ended, so that no successor renews the rest |
| A fragment that is too large to split | Its names were recalled each second, for nothing | Not attempted |
| Recall of a directory's names or absent names | 131,072 keys for each holder | 512 keys for each step |
| Repetition of unanswered recalls | All of them, every 50 ms | 1,024 for each holder and check |

## Bounded by a constant, and unchanged

| Where | Bound |
|---|---|
| Decoding a prepared handover of 0.1.0 | One frame, once for each term until it is applied |
| Reassertion | 131,072 keys for each shard, about 2 MB |
| Absent names | 4,096 directories, 32 recalls at once |
| Registered holders | One row for each server |
| Closing a session | Its grants end with an epoch number; it walks only its unacknowledged revokes of one lease |
| Discarded replicas, evicted grants, revokes | Swept in slices already |
| Explicit locks | 256 for each session, 8,192 for each inode; not read at recovery |
| `rmdir` | One part for each shard |
| A log entry, an append | An entry closes at 2 MiB plus one change; a message takes no further entry at 512 KiB |
| A batch of file locks; a report of them | About 4,096 ranges; 1,000 holders and 1,000 waiters |
| The sweep of file lock leases; of unanswered requests | One visit for each session with a lock; for each request in flight |
| Removal records; a listing page | 1,024 for each page; 4,096 |
| Log replay | Yields between entries, after 2,048 changes |

[Fixed later](bug-oversized-log-entry.md): an entry above the frame limit that 0.1.0 had already put in a leader's log. It needs a handover between two
shards of one server, and could not be replicated by either version.

## Fragment moves

| Option | Verdict |
|---|---|
| Copy the entries ahead as unowned rows, switch the owner, then erase in slices | Rejected on paper. It needs journaled markers on both shards, a log of the changes during the copy, and rules for unowned rows in recovery, scrub and backup |
| **A series of small, complete moves** | Chosen. A large fragment is halved in place, its last piece moves and merges with the pieces that have arrived |

Every state between two slices is an ordinary layout, and each slice is the transaction that a split or merge already was. So no stored
format, recovery rule or model changes; the flag for one merge became a count. A split at the usual 1,024 entries is still one transaction.

In `FragmentMoveTest`, the moved half of 24,000 names of 255 bytes has 3.2 MB. With slices of 2,048 entries, the largest frame was 0.83 MB, which is two log entries in one append.

The costs: a move of N slices takes about 2 N transactions, and each moved slice outdates the cached layouts. A change of leader leaves
the pieces where they are; those above the split depth continue to split, so a server keeps at most about one extra fragment's share.
Halving counts the entries of one half while writers wait, in pages of 4,096. That is why the limit of 100,000 entries stays.

### Slices lost to the writers

The slices were not measured under load at first. `one-stem` had reached 86% to 94% of `create-only`, and now reached **23%**: 129,457 creates/s against 570,838.
After 2.6 million creates, one server had executed 1.8 million. Each slice released the part's lock to all of the 4,000 waiting writers, and moved
at most 2,048 entries. So the fragment grew faster than it moved.

The table has three runs of `create-no-layout --rate 100000 --duration 2` for each build, and one preload of `one-stem`, on 16 servers beside other
work. The runs alternated, except those of the chosen build.

| Slice, entries | New names between two slices | Longest create of `create-no-layout`, ms | The first 2 million names of one stem, creates/s |
|---|---|---|---|
| None (ef3157b) | | 288; 201; 233 | |
| 2,048 | Unlimited | 266; 241; 277 | 134,000, and never spread |
| 2,048 | 128 | 483; 50; 695 | 191,000 |
| **4,096** | **256** | 218; 132; 79 | 385,000, with the other work suspended |
| 8,192 | 512 | 129; 66; 228 | 353,000 |

- A limit that began before the first slice also delayed the writers of small splits, which wait for each other at the layout's lock:
  370 and 327 ms against 265 and 165. It now begins after the first slice.
- With 8,192 entries, `NoFrameOfASplitExceedsASlice` failed with a frame of 3.26 MB, the size of two slices. Its bound assumes one slice and 512 KiB,
  which therefore does not hold in general.
- The workload's own limit of 100 ms for a create is missed by every build. The moves of one directory are serial.

## The simulator

It charged no time for work, so none of this could fail there. A step now occupies its server for 5 ns for each byte sent
or received and 2 µs for each row that passes a `WorkSlicer`, and a frame above the limit aborts. Work that neither
passes a slicer nor makes bytes is still free. `--small-result-limits` shrinks the retention and the row limits of results.

## A disk is current once its server is up

The simulator had counted a replaced disk as current only when its server also knew the newest membership, which
`docs/reference/promises.md` does not require. The difference was a product fault: a server whose disk predates its own addition
belongs to no group in the membership that it knows, so "confirmed in all its groups" held at once. An operator who waited
for `up` would then replace the next disk.

Trusting any peer's status was rejected, because that peer or its message can be outdated too. A server without a confirmed replica
now asks members until one that has a read lease answers with a version that it has, addressed to its incarnation.
`CurrentDiskTest` fails without this. None of 391 random seeds did, even with the weaker assumption.

## Placement, splits and listings in detail

Directories balance two needs: a small subtree is cheapest on one shard, and a large tree must use all servers. A new directory stays on
its parent's shard for the first 4 subdirectories, and for up to 5 levels. All others go to a pseudo-random shard, as do those in the
root and those for which `mkdir` requests a layout.

A directory starts with one fragment, and spreads over the servers as it becomes large or hot. Only names move.

| Event | Threshold |
|---|---|
| A fragment splits | At 1,024 entries or 2,000 changes per second, until the directory has one fragment per server (rounded up to a power of two, 64 at most) |
| Fragments spread further | A hot directory then [uses each server's shard loops](../docs/design/threads.md) |
| Fragments merge | The directory has had fewer than 64 entries and no change for 3 s. It keeps the layout that `mkdir` requested |

A fragment with over 4,096 entries moves in slices. It is halved in place until a piece is that small, and each piece moves in its own
transaction and joins the pieces that have arrived. Calls run between the slices. Each slice leaves a valid layout, so a change of leader
just ends the move, with a few more fragments.

Thousands of writers would add names faster than the slices remove them. So only 256 new names of the directory pass that shard between two slices.
The others wait for the end of the move, or for 250 ms.

A listing's cursor holds ranges of (hash, name) instead of fragments, so it survives splits and failover. Once one page has 2,048 entries, the rest
of the listing is divided into 16 ranges, which their authorities scan in parallel. The order of such a listing
depends on its page sizes, and its cursor has up to 9 KB.
