# Restoring a path

## Problem

An `rm -r` was final after 52 s. The only recovery was a new cluster, and a restore of the whole namespace.

## Options

| Question | Options | Choice |
|---|---|---|
| The bytes | Refer to the pinned objects; copy them | Copy. All references to an object are on one shard, and its checksums are seeded with the old inode number. Reviving that number would break "never reused", and a dead object never comes back to life in the collector's proof |
| Reading from S3 | Through a server; with signed requests | Signed, by a new call for admins. Maintenance requests run on the loop that carries Raft |
| Reading the backup | Directory by directory; many at once, in the order of their inodes | Many at once. The backup has blocks of 1 MiB sorted by inode, so a walk in name order would decompress a block for each file of a large directory |
| Creating the tree | The importer; a walk of its own with the importer's operations | Its own. The importer is built around descriptors of a source that changes. Pending inodes and `FinishImport` are shared, and make a killed restore resumable |
| An existing path | Merge by default; refuse | Refuse. A merge mixes two versions of a tree, so it needs a flag |
| Retention | By age; by count | By count, and only after a new backup has succeeded. By age, two weeks of failed backups would release the last good one |

## What the tests found

With `--keep-existing`, a missing name became a separate copy if the walk met it before the file's remaining name. The restore now looks the original inode up by its handle, and links to it if it is unchanged.

## Figures

Three servers on one 32-core machine with other work (load 50 to 150), `-O1`, single runs, and a backup of 10 million files.

| Restored | Wall | Command's CPU, memory | Servers' CPU |
|---|---|---|---|
| 1,000 empty files | 0.43 s | 0.34 s, 152 MiB | 0.12 s |
| 10 million empty files | 502 s | 171 s, 202 MiB | 549 s |
| One file of 512 MiB, from a small backup | 2.0 s | 2.4 s, 225 MiB | 0.5 s |
| 10,000 files of 4 KiB, from a small backup, with four commits each | 17.7 s on the busy disk, 8.5 s on tmpfs | 5.1 s, 95 MiB on tmpfs | 4.3 s on tmpfs |
| The same with two commits each, by `PublishFile` | 3.1 s on tmpfs | 2.0 s, 67 MiB | 1.8 s |

An import of the same small files took 18.5 s and 3.8 s.
