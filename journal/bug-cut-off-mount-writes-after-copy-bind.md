# Bug: A mount that was cut off during the bind of a copy damages its files

State: fixed. Found by an independent test of the fixes of removed files and the data directory, by a model. The script is `tests/reproductions/cut_off_mount_writes_after_copy_bind.py`.

- **Symptom.** Mount B was cut off, and a copy of the data directory was bound. Once reconnected, B appended to a log and created a file, each with fsync. On a mount of the copy, both files gave `EIO`.
- **Cause** (by reading). The [fingerprint](bug-data-directory-copy-loses-writes.md) has no lease, and the servers do not check it. `Reclaimer::run_passes` ignores a failed `IdentityRead`, so the mount publishes
  sizes and generations until its next successful check. `wait_for_mounts` assumes that each mount checks during the wait. A long pass delays the check of a connected mount too.
- **Fix.** Each `set_size` of a mount or an import names its fingerprint. `bind` stores the new one on every shard (`ShardFence`), and a shard refuses any other. Every step of
  the write lock is a `set_size`, so the check is atomic with the publication. The refused mount detaches. A mount also frees contents only after a successful check.
- **Tests.** The script, which now also checks the last rewrite, and `data_directory_copy_loses_writes`, which no longer polls for its `EIO`.
- **Cost.** Protocol version 4. One cached row read for each `set_size` of a mount, and a commit on each shard in `bind`. No contents are freed while the root's shard is down.
- **Remains.** Reads use the original until the mount's next check.
- **Not chosen.** The fingerprint in `Hello`: a session server that is itself cut off during the bind would keep its sessions, unless it holds a lease from the root's shard.
  The same holds for a lease on the fingerprint in the mount: all writes would then depend on the root's shard.
