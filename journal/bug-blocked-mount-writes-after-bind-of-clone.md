# Bug: a mount that misses the bind of a clone confirms writes to the original

State: fixed. Found by independent tests of the latest fixes, by a model: `blocked_mount_writes_after_bind_of_clone` and `cut_off_mount_writes_after_clone_bind`.
The test without timing is `unchecked_mount_writes_after_binds`.

- **Symptom.** Freeze, snapshot, `bind` the snapshot, thaw: a mount of the original confirms an fsynced write, which the clone lacks. So does one that was cut off during the `bind`.
- **Cause.** `bind` cannot tell a clone that still has the token from the directory in use, so it [kept the fingerprint](bug-bind-of-recent-clone-has-no-effect.md), by which the shards fence.
  It relied on the mounts' next check of the token, and waited for just two intervals.
- **Fix.** Each `bind` writes a new `identity.toml`, so the shards refuse every other copy without any timing. A mount whose `set_size` is refused tries the fingerprint that it last saw on the servers,
  and then the one that its own directory has now. Only a mount of the bound directory finds an accepted one. [Four regressions](bug-bind-fingerprint-regressions.md) refined this.
- **Not chosen.** Confirming a write only within a bounded time after a check of the token. Only the root's shard has the token, so its outage would have failed the writebacks of files on all other shards.
  And a request that was already in flight would still have applied.
- **Cost.** The write path is unchanged until a refusal. A `bind` of the directory in use stops an `import` and the mounts of 0.4.0, and needs a free block. If it is interrupted, running mounts continue, but new ones
  are refused until it is repeated; so it first checks that all shards answer. A release of a write lock that is sent without waiting is not repeated, so during such a `bind` that lock can end like a dead mount's.

## Tokens of an earlier epoch

Found by reading, and shown by `old_tokens_admit_clone`. A directory counts as having a token if it has one that is two steps ahead. After a mistaken `bind --force`, the restored cluster's sequence
started at 1, and the `bind` of the real directory took its old, higher tokens for such a proof. All its clones were then accepted until the sequence had caught up. Now each `bind` makes a token above all those in the directory.
