# Bug: regressions of the new fingerprint in each `bind`

State: fixed, except as noted. Found by an independent test of [that fix](bug-blocked-mount-writes-after-bind-of-clone.md), by a model. Each script is also the test.

## `repeated_bind_stops_running_mounts`

- **Symptom.** The repetition of an interrupted `bind` detached the mounts of that same directory.
- **Cause.** A mount knew only its last confirmed fingerprint and the directory's present one. The shards had a third, from the first `bind`.
- **Fix.** If its directory has the servers' token and a replaced `identity.toml`, a mount also tries the one that the servers record, and retries for 5 s instead of detaching.
  The token alone is not enough: the `bind` of 0.4.0 leaves it to both the copy and the original.
- **Failed attempt.** Detecting the replacement by the fingerprint alone. The second `bind` can reuse the first inode number within one second, so the mtime is compared too.
- **Not chosen.** Remembering all fingerprints: an idle mount sees none of them, and without birth times a clone can get an earlier one.
- **Cost.** A mount of another copy detaches only once it reaches the root's shard. Until then, its writes time out.

## `bind_breaks_write_locks_of_running_mounts`

- **Symptom.** Appends of two mounts stalled for two leases, and files were copied to a new generation. The script needs real time, and there is no deterministic test.
- **Cause.** A resent acquisition held the mount's fingerprint mutex while it waited for the other mount, whose publication waited for its own mutex.
- **Fix.** The mutex is removed.
- **Remains,** with no fix tried and no script. A release that is sent without waiting is not repeated after a refusal, so that lock ends like a dead mount's.
  With 40 interrupted binds beside writers that close after each append, no write failed, but some took 2 s, and 4 of 6 files got new generations. This cause is inferred by reading.

## `binds_of_clones_share_fingerprint`

- **Symptom.** Without birth times, a mount of the original confirmed writes after the `bind` of a clone.
- **Cause.** Both new `identity.toml` files got the same inode number.
- **Fix.** If the new fingerprint matches the recorded one, `bind` replaces the file again, and keeps the first one open so that its number is not reused.
- **Remains,** by reading, with no fix tried. `bind` does not know fingerprints older than the recorded one, which a mount that has missed two binds can still use.
  A nonce in the fingerprint would change a stored format.

## `bind_of_copy_needs_free_block`

- **Symptom.** The `bind` of a copy on a full file system failed.
- **Cause.** The new `identity.toml` needs a block.
- **Fix.** If the file cannot be replaced and the fingerprint differs from the recorded one, `bind` keeps it.
- **Not chosen.** Keeping it whenever it differs: the directory can be a clone of one that an earlier or interrupted `bind` left with running mounts. On a full file system, that case remains.
