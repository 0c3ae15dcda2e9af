# Identifying a server's process and data

## Problem

`cluster stop` must never signal an unrelated process, and a server must neither run on another server's data nor
vote from a partly missing disk.

## Process

| Option | Outcome |
|---|---|
| Trust the `pid` file | Wrong after a pid is reused, and a zombie looks alive |
| Compare `/proc/PID/cmdline` with the configuration path | Wrong for relative paths, symlinks and moved directories |
| A POSIX lock on `server-ID/lock`, queried with `F_GETLK` | Chosen. The kernel names the holder and releases the lock at exit |

Signals go through a pidfd that is opened between two queries of the lock, which closes the reuse window. A killed
server holds its lock until the kernel has released its memory, so `cluster start` looks for missing servers in every
polling round, and `fieldlockd` waits a second for the lock.

## Data

`data/identity` is written after the journal and the store exist. With it, a missing journal or store is damage;
without it, any record is. A checksum separates a corrupt file (set the data aside and catch up) from the intact file
of another server (refuse, because that is an operator's mistake and the data may be needed).

Setting data aside is safe because every start already counts as a possible rollback. With `failure_tolerance` 0 it
is not: the server would come up as an empty namespace and answer ENOENT for acknowledged files, so it refuses.
