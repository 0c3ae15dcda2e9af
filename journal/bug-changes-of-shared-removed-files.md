# Bugs in the changes of a removed file that mounts share

An independent test of [that sharing](bug-locked-appends-to-removed-file-diverge.md), by a model, found these four. The causes are by reading.

| Script | Cause | State |
|---|---|---|
| `range_locked_stores_to_removed_file_are_lost` | A writeback reads a page, merges its stores and writes it whole. Without a write lock, it undid another mount's writeback in between: 578 stores in 2,000 rounds | Fixed: it holds the content file's `flock` meanwhile. There is no deterministic test |
| `failed_fallocate_extends_removed_file` | A failed `fallocate` kept what it had allocated, because other mounts may have raised the length | Fixed for a request that exceeds the free space, which is refused first |
| `truncation_of_removed_file_fails_other_range` | `verify_orphan_writes` takes another mount's truncation for a lost write, and gives `EIO` | Open; no fix was tried |
| `huge_removed_file_cannot_be_truncated` | The first shared change extends the content file to the sparse size, which ext4 refuses above 16 TiB | Open; no fix was tried |

The last two are regressions of the sharing. It stays, because they are clear errors, and the private copies lost locked writes silently.

**A regression of the `flock`,** found by the next test: a mount that was paused with it made the next lock holder's writeback fail, which dropped its stores (`paused_mount_fails_stores_to_removed_file`).
A writeback now waits 1 s for it, and then continues without it until it is free again. That wait at first skipped the second check of the file lock (`writeback_after_wait_skips_lock_check`).
Open: while that mount stays paused, the others' writebacks undo each other's stores as before (`paused_mount_makes_others_lose_stores`). The alternative was the `EIO` above, which drops every store.

**Remains, by reading.** A writeback that is delayed for longer can undo another mount's stores. A `write` takes no `flock`, so another mount's writeback of that page can still undo it. Writing only the changed runs of bytes would prevent that, at up to 2,048 system calls for a page.
A `fallocate` that runs out of space although it seemed to fit still extends the file.
