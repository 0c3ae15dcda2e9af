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

## The files of a cluster's directory

| Path in `DIR` | Contents |
|---|---|
| `client.toml` | Addresses and the admin credentials. Mode 0600 |
| `authority.toml` | The key of the certificate authority, and the settings for new servers. Mode 0600. No server needs it |
| `certificates/` | A copy of each issued certificate, without its key |
| `membership`, `server-ID/membership`, `server-ID/data/membership` | The latest membership that the commands, or that server, know. Absent until the first change |
| `server-ID/first-start` | Marks a server that has never run. Its first start deletes the file, and so does a change of membership once the server holds shards |
| `server-ID/server.toml` | Settings and the server's credentials. Mode 0600 |
| `server-ID/pid`, `lock` | The pid of the latest server process; the file that it locks while it runs |
| `server-ID/server.log` | The log of a server that `start` launched. It is appended to, and never rotated |
| `server-ID/data/journal/`, `store/` | The write-ahead log and the RocksDB database |
| `server-ID/data/reserve`, `reserve-files/`, `reserve-inodes/` | Disk space and inodes for a full disk; they hold no data |
| `server-ID/data/retained-log/`, `clean-stop` | Log entries that another server lacks; the record of a clean stop. A start deletes both |
| `server-ID/data/rebuilding`, `damaged-*/` | The marker of an unfinished rebuild, which lists the lost shards unless all are lost, and the damaged files |
| `server-ID/data/identity`, `journal/identity`, `store/identity` | The cluster and server that the data belongs to |

A port in use, a second process on the same directory, and data of another cluster or server each end `fieldlockd`
with an error before it changes a file. A `journal/` or `store/` that no release since 0.3.0 has opened does not name its cluster.

`start` returns when every shard serves (the first time, from its preferred server) and the servers that it
launched are up. It stops waiting for a server that is still catching up after 30 s, with a warning. If a server
exits, `start` stops the others that it launched and prints the last line of that server's log.

On an existing directory, `start` launches only the servers that are not running. It keeps the stored settings,
and warns about options that differ.

`stop` sends SIGTERM, and SIGKILL after 20 s. It finds a server through the lock that the server holds, so a stale
`pid` file is harmless.
