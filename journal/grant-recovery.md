# Grant recovery

## Problem

A new authority asked every server to reassert its replicas, and wrote nothing until all had answered or a lease had
passed. The crashed leader never answers, so every failover stopped all writes to its shards for 1.5 s. Among hundreds of
servers some server is always down, so every planned transfer of leadership would have done so too.

## Options

| Option | Verdict |
|---|---|
| Journal every grant | A commit for each cache miss |
| Journal a Bloom filter of granted keys | A busy shard grants 500 keys per second, so it needs a commit for most grants, or fills up |
| Journal the servers that may hold grants (chosen) | One commit when a server starts to use a shard. It bounds the announcements, but under load the crashed server is nearly always a holder |
| Also write what no predecessor can have granted (chosen) | Needs one more kind of row, for directories with grants of absent names |

The second rule rests on one invariant: a valid grant has the key's current value. A name that is absent now can
therefore be granted only as absent, and a name that is bound to an inode of this term was written in this term.

The first idea for temporary names was a set of the keys written in this term. A grant key is a hash, so a new name would
have vouched for an older name with the same hash. The inode's number needs no set and has no such case.

A directory with a row gains nothing, and readers of the hot directory do look up absent names. A directory whose names
change over 32 times per second therefore recalls those grants and erases its row. Such grants would mostly be recalled by
a create anyway.

## Result

| Slowest create after a crash, simulator | 16 servers | 64 | 256 | 1,000 |
|---|---:|---:|---:|---:|
| Before, ms | 1,499 | 1,491 | 1,383 | |
| After, ms | 820 | 712 | 701 | 603 |

On real processes the slowest create is 0.49 s; `figures-0.1-separate-machines.md` has those figures. `set_size` and `rename` of a file that was
created just before the crash still wait for the lease, as do writes to older files.

A wrong reading on the way: the first version of the measurement showed 0.5 to 0.8 s for the old code too. None of its
directories was on the crashed server, so it measured only lookups in the root. It now creates files in the root.

`models/leases.pml` has both rows. Granting before the holder's row commits, erasing the row of a live holder, and
erasing a directory's row before its recall each yield a stale client cache there.

## The rows in detail

Grants are not journaled, since that would cost each read a commit. A new authority therefore asks the servers to
**reassert** what they hold. Each [event loop](../docs/design/threads.md) of a server answers for itself, and says how many loops its process has.
This recovery ends when all have answered, or when every lease of its predecessor has expired. An answer from another process than
the registered one shortens nothing, because that one may still run.
Until then its locks are in the state `recovering`: it serves reads, and writes only keys that no predecessor can have granted.

Two kinds of journaled rows tell it whom to ask and what is safe. A shard issues a grant only after its rows have committed.

| Row | Written by | Erased |
|---|---|---|
| A directory, with the hashes of up to 1,024 absent names that may be granted, 32 to a row. Further ones are not | A repeated read of an absent name | When over 32 of its names on the shard change in a second, after those grants are recalled. Absent names are then not granted until that rate falls |
| A server that may hold grants, with its process unless several may | The first read of a process | 2 L after its lease and its last read; for a replaced process, after its lease |

A shard has at most 4,096 rows of directories; above half of that, those unused for 30 s are erased likewise. So is a row 30 s after it had no room
for a name, and a row of an earlier release that covers all names. While a shard lists over 262,144 names, a row has room for 64.

The safe keys are an absent name that no row covers, an inode that the new authority created, and the names bound
to that inode. A file can thus be created, sized and renamed right after the election, even if a holder has crashed.
