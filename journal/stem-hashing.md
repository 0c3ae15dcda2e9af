# Temporary names on their final name's shard

## Problem

Seven of eight renames of the main job crossed shards, and left the inode apart from its name (`rename-cost.md`). Half of
the temporary names derive from the final name, so a hash of their common part can keep both in one fragment.

## The rule

| Source that was read | Temporary name |
|---|---|
| rsync, `receiver.c` | `.NAME.XXXXXX` |
| Hadoop's file system shell | `NAME._COPYING_` |
| rclone's manual | `NAME.TOKEN.partial`. The manual gives no length; 8 hexadecimal digits is from memory |
| R.utils | `NAME.tmp` |
| Ignore lists of several directory watchers | `.tmp`, `.part`, `.partial`, `.filepart`, `.download`, `.crdownload` |
| Lustre, `lu_name_is_temp_file` and its fix LU-15692 | Its first rule matched `file.mdtest.12.12345`, so such files went to one server |

`.lock`, `.new`, `.temp`, `.incomplete`, `.inprogress` and `.tmp.PID` are from memory.

A fixed extension is harmless when it matches an ordinary name, because a stem then has only a few names. Only a variable
token can put many names on one stem, so a token counts only after `.tmp`, before `.partial`, or in a hidden name. Left out:

- `NAME.XXXXXX` without the leading dot also matches `sample.Rep001`.
- `NAME.PID.tmp` cannot be told from `chunk.0001.tmp`, whose final name is `chunk.0001`.
- `NAME.part.0001` and `NAME.tmp.0001.bam` are pieces that are merged, not renamed.

Markers are removed repeatedly, or `Cargo.lock.tmp` and `Cargo.lock` would have different stems.

## Where the version is

| Option | Cost |
|---|---|
| In the layout | Clients key their caches by the hash, and routers address most directories without a layout. Each would need a lookup and a cache for it |
| Two hashes: the old one for grants and locks, a new one for placement | A split could not recall the grants of a range |
| **A bit of the inode number** | Halves a shard's numbers, to 5.5 x 10^11 |

With the bit, `hash_name` keeps its signature, and clients, routers, cursors and the scrub needed no change. A restore
keeps the bit when it renumbers. Release 0.1 sets it only after 2^39 numbers or 128 chained restores; a server and a restore refuse such data. The root
has a fixed number, and so keeps the old hash. A directory with 1,285 temporary names that release 0.1 wrote was read back whole.

## Many names with one stem

Ten bits come from the stem, because `mkdir` allows 1,024 fragments. More bits would isolate a stem better, but each adds a
fragment to the part row that every create rewrites, and takes a bit from the 38 that distinguish the stem's names. Two million names already have about 7 collisions.

- **Detection.** Counting changes by range would mistake an ordinary hot directory on many servers for one stem. A shard
  instead counts the net growth of marked names by stem, in 128 majority votes. A stem whose names are renamed away at
  once, as in `out.tmp.PID` to `out`, never splits, so its renames stay local.
- **Size.** A split moves its entries in one log entry, so a fragment above 100,000 entries could not split. Now it splits in
  place, which only counts one half, until a piece is small enough to move. Splits down to depth 10 are always in place: moving would
  unbalance the directory's other names. The count holds the part's lock, so the stall grows with the fragment. On a loaded machine, with 1.5 million
  other names in four fragments, the 20,000 creates that included these splits took 1.2 s, and later ones 1.0 to 2.0 s.
- **Shares.** A shard splits while it has over 9/8 of an even share. The first value, 5/4, left one of five servers unused.
  A share is that of one shard loop, because an ordinary hot directory uses all loops of its servers.

## Results

One machine with 32 cores, 16 servers, 499,000 preloaded files, alternating runs of 6 or 7 s with `scripts/measure-headline`. The builds differ
only in this change, and both predate the one-round commit and the loops.

| Load | Before | With stems |
|---|---|---|
| `hot-directory`, files/s of 140,000 offered | 80,956; 82,601; 77,193 | 87,215; 68,162; 85,283 |
| The same, CPU of the machine per file, us | 347; 315; 337 | 300; 361; 306 |
| `create-only`, of 600,000 offered | | 458,977; 484,789; 458,820 |
| `one-stem`, about 3 million names at the end | | 411,918; 417,304; 430,213 |
| The preload of `one-stem`, which includes its splits | | 221,715; 232,181; 222,357, against 590,000 to 610,000 |

The median gained 5%, and one run lost. That is less than the guess of 20%, which came from runs without any rename. Stems remove only half of the
transactions, and at this offered rate the 280,000 stats a second take their share whatever the writers do. One stem reaches 86% to 94% of the usual rate.

## The rules in detail

Many programs write a file under a temporary name that they derive from the final one. A name's **stem** is the name without
such a marker. The first 10 of the 48 bits of a name's hash come from its stem, so both names are in one fragment. The rename
is then one record, and the inode stays beside its name.

| Removed from a name | Examples with the stem `NAME` |
|---|---|
| Leading dots | `.NAME` |
| After a leading dot, an extension of six letters and digits that are neither all lower case nor all digits | `.NAME.aB3xYz` |
| The extensions `tmp`, `temp`, `part`, `partial`, `filepart`, `download`, `crdownload`, `incomplete`, `inprogress`, `new`, `lock` and `_COPYING_` | `NAME.part`, `NAME.lock.tmp` |
| `.tmp` or `.tmp.` and then letters, digits, `-` and `_`, with at least one digit or capital | `NAME.tmp.1234`, `NAME.tmp-aB3xYz` |
| Eight hexadecimal digits before `.partial` | `NAME.0123abcd.partial` |

When one stem has gained 4,096 names on a shard, its fragment splits in place down to those 10 bits. That range then splits
further and spreads over the servers. Renames within it, which has 1/1,024 of the directory's stems, cross shards again.

Any other rename, such as from a name that `mkstemp` chose, usually leaves the inode on another shard than its name. The unlink
of that file is a [transaction](../docs/design/transactions.md). In an uncached stat, the name's shard forwards the read to the inode's, which answers the session server.
The session server asks the inode's shard itself if it got a grant on the name, or has no answer after 100 ms.

One bit of a directory's inode number says whether it hashes stems. The root and the directories that release 0.1 created hash whole names.
