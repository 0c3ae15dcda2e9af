# Tying the data directory to the namespace

## The problem

Release 0.1 deleted every content file whose inode answered `ESTALE`. Servers that start empty, as they do before a restore,
answer that for all inodes, so a running mount deleted all contents within 15 s. The directory was identified by the
cluster's authority certificate, which survives such a wipe, and the cluster knew nothing of the directory, so a mistyped
path became a second, empty directory whose files read as zeros. `import` produced such files too.

The root is that absence was taken as information: of an inode as its removal, and of a content file as zeros.

## How a running mount learns of another epoch

Inode numbers repeat after a wipe: the test's first file gets the same number again. So a poll is too late, because
one `open` between two polls reads or overwrites another file's bytes.

| Option | Verdict |
|---|---|
| The epoch in every call or reply | Exact, but adds bytes to the main job's messages |
| The epoch in content file names | No collision, but a restore must rename 3 billion files, or inodes must store their epoch |
| The client verifies after each connect | A round trip to the root's shard in every failover of 2,000 mounts |
| `Hello` names the epoch, and the session server verifies it once in its life | Chosen: one comparison per call |

The cached answer is right only if an epoch cannot end under a running server. A wipe restarts the servers, but a restore
does not. Rather than recall the answer from servers that may be cut off, `restore` refuses a cluster that has a data directory.
That check is atomic for free, since a restore begins only if the root shard's log has not moved since it was found empty.

The refusal is `EACCES`, as for a revoked certificate. `ESTALE` would be the natural errno, and is the dangerous one: the
mount takes it as "unlinked elsewhere" and then acknowledges `fsync` without the servers.

Two first mounts race through two first-writer-wins steps: `link` of `identity.toml`, then a conditional write at the root's shard.
The other order would leave a cluster bound to a directory that a crash kept from being written.

An upgraded cluster has recorded no directory, though it may have one. Accepting any empty directory repeats the fault, and
refusing all breaks the first mount of a cluster that only the library has used. So that one case scans the inodes for contents.

## When contents may be deleted

A local file system keeps an unlinked file for its descriptors. NFS does so only on the host that unlinked it, so the name must stay.

| Option | Verdict |
|---|---|
| `fcntl` locks in the directory (0.1) | Depends on NFS locking |
| Journal each open | A commit per open |
| Each mount hard-links its long-open files | Survives any pause, but a dead mount's links need a timeout anyway, and each costs two NFS writes |
| Mounts register, and all acknowledge each round of deletions | Tolerates long pauses, but one dead node in 2,000 stops all deletion until its timeout |
| Mounts report their open inodes; the authority restarts a timer in memory | Chosen. A report costs a map lookup and writes nothing |

The timer counts passes over the records, not seconds. With seconds, a server that resumes from a long pause could hand
out a record before the first report arrives. The price of the choice is that a mount that is silent for 45 s can lose
a removed file on NFS. It gets an error, never wrong bytes.

No mount is elected to delete. A shard refuses a pass that follows another too soon, and a refused mount sleeps. That bounds the load
to (mounts + shards) calls per 4.5 s, by calculation about 460 a second at 2,000 mounts. A shard without records skips its scan, which would otherwise
sort the hot directory's recent entries on the authority thread.

## Restore

Skipping 2^32 numbers is not enough by itself: two restores of one backup skip to the same numbers. `bind` therefore moves
every file that the namespace does not use. It also copies files that are longer than their inodes, because the next writer
would cut off the bytes appended after the backup. An overwrite in place cannot be detected without checksums or agreeing clocks.

## Import

The size is set before the copy, so a reader gets `EIO` and never an empty file, and the copy gets its name by `link` after its
sync. The mtime is the last metadata step and marks an entry as complete, so resuming needs no state file. A first draft of
`--resume` created a second inode when it met the missing name of a hard link before the existing one; it now finds those first.

Using the `group::` entry instead of the mask fixes only the reported case. An entry such as `user:ann:---` denies, and dropping
it widens access through the other bits. So each class keeps the intersection of all entries that a member of it could match.

## Measurements

Three servers and one mount ran on 32 cores at a load average of 68 to 117, so these figures are rough. The files had 4 KiB.

| Step | Disk | tmpfs |
|---|---|---|
| `import --data-directory`, 20,000 files | 9.2, 12.0, 12.2 and 16.2 s | 2.9 and 3.0 s |
| `scrub --data-directory`, 40,000 files | 1.8 to 2.5 s | 1.7 and 2.5 s |
| From `rm -r` of 40,000 files until all were deleted, on one thread (polled every 4.5 s) | 80 s; once not within 120 s | 56 and 56 s |
| The same, with batches of 64 in parallel | 66 s | |

The run that missed 120 s did not record its progress. It did not recur, and a busy disk is the likely cause.
Imports that were killed three times and then resumed passed the scrub, and `diff -r` through the mount.

Without the epoch in `Hello`, `AMountOfEmptiedServersTouchesNoContents` fails. Without the reports,
`RemovedContentsKeepTheirNameWhileAnotherMountHasThemOpen` fails.
