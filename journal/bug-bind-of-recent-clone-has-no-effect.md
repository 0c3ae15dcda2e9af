# Bug: `bind` of a clone that still has the token changes nothing

State: fixed. Found by an independent test of the data directory and the import, by a model. The script, which is also the test, is `bind_of_recent_clone_has_no_effect`.
`bind_of_clone_beside_running_mounts` covers running mounts.

- **Symptom.** After the `bind`, a mount started on the original, and the bound clone was refused. A running mount's fsynced writes reached only the original.
- **Cause.** With all mounts stopped, nothing replaces [the token](bug-data-directory-clone-loses-writes.md). `bind` took a directory with the recorded fingerprint and token for the original.
- **Fix.** It replaces the token in that case, and always waits until running mounts have checked it. If another copy replaces the token first, the clone gets a fingerprint of its own, as before.
- **Not chosen.** A new fingerprint in each `bind`: a repetition would then fence the healthy mounts of the same directory.
- **Cost.** A `bind` of the directory in use now writes to it, and waits for 2 s or a fifth of the retention.
- **Later.** The shards fence by fingerprint, so a mount of the original that was cut off for that whole wait published writes until its next check.
  [Each `bind` now makes a new fingerprint](bug-blocked-mount-writes-after-bind-of-clone.md), and the mounts of that directory adopt it.

## An interrupted `bind` of a copy

State: fixed. Found by reading, and shown by `interrupted_bind_accepts_fenced_mount`. `bind` fences the shards before it records the fingerprint. In between, mounts started on the original and detached at their
first write to a fenced shard. The other order would accept mounts on the copy while the original can still publish. Now the token is replaced before the first fence, so in between, mounts refuse
both directories, with a message that names `bind`.
