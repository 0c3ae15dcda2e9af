# Bug: some memory of a server was bounded only by counts of calls

State: fixed. Found by reading. The sizes are computed from the limits, not measured.

| Queue | Was bounded by | Worst case | Now |
|---|---|---|---|
| Mutations in progress on a shard | 32,768, and up to four times that | 2 GiB of xattr values of 64 KiB. Each session server limits its own calls to 256 MiB, but 16 of them can address one shard | A mutation counts as one more for each KiB: 32 MiB, and up to four times that |
| A session server's calls about contents | Each counted as one, with up to 4,096 items | 8 GiB of inode numbers | Every kind of call without a rule of its own counts its encoded size, so a new kind is covered too |
| Its mutations | The retained sequences and the tokens of a lock or an unlock did not count | 2 KiB each, and more | They count |

Reads that wait at an authority, and file lock batches, have no limit there. They are calls in progress of some session server, whose weights bound them.
