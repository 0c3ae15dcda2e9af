# Internal limits

[limits.md](../docs/reference/limits.md) has what a user can meet. These are the values behind its summaries, which the library handles by itself or which need a rare race.

## Servers

| Limit | Value | Effect |
|---|---|---|
| Extents in 8 MiB of a file | 1,024. The library compacts at 256 | `EFBIG`, and the write lease ends |
| One [publication](../docs/design/contents.md#publications) | 32 KiB in the request, 64 blocks of 8 MiB, 4,096 ranges, in 64 chunks | `EINVAL`. The library divides larger writes |
| Publications that wait for the content store on one shard | 4,096, and 16 MiB | The library backs off |
| Shared explicit locks on one inode | 8,192, abandoned ones included | The next locker waits for one lease, and then breaks the oldest 1,024 |
| Runs of consecutive `unknown` mutations that one session retains | 128 | The shards keep its later results too |
| Results that a shard keeps for one session | 131,072 | A resend of an older mutation gives `unknown` |
| Results that a shard keeps in all | 524,288 | Sessions that have had no mutation executed there for 3 s lose their oldest results beyond an equal share. At twice the limit, sessions beyond their share back off |
| Sessions with results on a shard that is over that limit | 262,144 | The longest idle ones expire early |
| Mutations in progress on one shard | 32,768, and as many more of users that have under 512 each. Unlocks and publications of writes may add 65,536. A mutation counts as one more for each KiB | The library backs off, and `retry` at the timeout |
| [Waits](../docs/guide/scratch-space.md#wait) on one session loop | 65,536 | The library polls, every 200 ms |
| Unread replies of all sessions on one session loop | 256 MiB | The server closes connections of the certificate with the most |
| Large replies that one session has not read | 16 MiB | Further ones [wait](../docs/design/overload.md#large-replies), and `retry` at the timeout |

All xattrs of an inode are one stored row, so a change costs in proportion to their total size. A read transfers only the xattr that it needs. A fragment that has
outgrown 100,000 entries splits only to spread the names of one [stem](../docs/design/architecture.md#temporary-names). Each such split counts half of the
fragment, while changes to the directory's names on that shard wait. A shard spreads no further stem of a directory once it has 128 fragments of such stems.

A fragment with over 100,000 entries does not move to another [shard loop](../docs/design/threads.md#shard-loops). After a change of the server count, the
shards of a server can be spread unevenly over its loops until it restarts.

A file lock call costs in proportion to its owner's ranges in that file, and to the file's waiters. A shared lock skips
those that are only shared.

## Writes through a mount

| Case | Limit |
|---|---|
| A write that adds a zero byte to a mapped last page, on kernels whose writeback zeroes that page | It fails with `EIO` if a writeback overlaps it, and the mount cannot read the caller's buffer within 2 s |
| A `stat` beside a truncation on the same mount, on Linux 7.3 | It waits until the truncating thread has applied its reply, and assumes that 200 µs on a core suffice |

## Renames through a mount

| Case | Limit |
|---|---|
| A mount for one user that may not trace the caller | A call can fail with `ESTALE` if it looks up an inode that another client has moved, and the thread's previous request was a lookup of the old name, as from an `open` with `O_PATH` |
| A rename whose source another client moves to its target, during both of the kernel's attempts | It fails with `ESTALE`, and changes nothing, if the mount cannot [identify the target's lookup](../docs/design/mount-creates.md#a-source-that-moves-during-a-rename). A mount by root always can |
| A rename of a directory that another client keeps moving between parents | The same on a mount for one user, and rarely on a mount by root while other threads resolve that name |
| `open` with `O_CREAT` of a name that other clients keep adding and removing | A lost race delays the name's next change by up to 250 ms. The call fails with `ESTALE` only if it loses again after that time, or if the kernel has already repeated it |
| `rmdir` of, or a rename onto, a directory that another client moves away during both of the kernel's attempts | It fails with `ESTALE`, and [changes nothing](../docs/design/mount-creates.md#a-directory-that-moves-during-its-removal) |
| `RENAME_NOREPLACE` whose source another client removes, before it creates the target | `EEXIST` instead of `ENOENT`, if the mount may not trace the caller or the target is a directory that the kernel has cached |
| `link` of a name that another client replaces during the call | `ENOENT`, as on ext4, but the interval includes a call to the cluster |
| A path through a directory that another client has moved to another parent | A call can fail with `ESTALE`, and change nothing, while other calls on that mount rename between directories or change the old parent. On a mount by root that needs a change that blocks for 2 s, or two moves on the path and one of these: changes in the second one's old parent, over 0.5 s to resolve the path, or a rename that waits over 0.5 s for the kernel's locks |
