# Bug: A mount that was cut off during the bind of a copy damages its files

State: open. Found by an independent test of the fixes of removed files and the data directory, by a model. The script is `tests/reproductions/cut_off_mount_writes_after_copy_bind.py`.

- **Symptom.** Mount B was cut off, and a copy of the data directory was bound. Once reconnected, B appended to a log and created a file, each with fsync. On a mount of the copy, both files gave `EIO`.
- **Cause** (by reading). The [fingerprint](bug-data-directory-copy-loses-writes.md) has no lease, and the servers do not check it. `Reclaimer::run_passes` ignores a failed `IdentityRead`, so the mount publishes
  sizes and generations until its next successful check. `wait_for_mounts` assumes that each mount checks during the wait. A long pass delays the check of a connected mount too.
- **Untried fix.** Name the fingerprint in each `Hello`, as the epoch is, and close the sessions with another one at a bind. That changes the protocol, and no time was left to test it.
- **Not chosen.** A lease on the fingerprint in the mount: all writes would then depend on the root's shard.
