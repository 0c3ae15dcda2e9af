# After a bind, the old epoch still changed the data directory

**Found by** an independent test of the operator's tools, by a model. Scripts: `old_mount_writes_after_bind`,
`quarantine_continues_after_bind`, `second_restore_reuses_inodes`, `bind_takes_foreign_old_directory`.

**How it showed.** A mount of a cluster that had lost shards overwrote files that the restored cluster had synced. A `quarantine` of the old
cluster moved the new one's contents. After a second restore of one backup, an imported file read the first restored cluster's private bytes.
`bind` took the directory of another 0.1.0 cluster.

**Causes.** A mount read `identity.toml` only between its passes over the shards, whose length depends on the old cluster's health and retention,
while `bind` waited by the new cluster's retention. Commands read it once. Every restore of a backup started at the same counter.
`bind` accepted any certificate of release 0.1, although only a restored backup lacks one to compare.

**Fix.**

- A reading of the identity is a lease of 1 s on `CLOCK_BOOTTIME`. `DataDirectory::require_identity` renews it in the calling thread before each
  use of the directory and each change of an open content file. `bind` waits for at least 2 s. A renewal is two `statx` calls, and opens the
  file only if it changed, so it works at the descriptor limit.
- A restore starts at a random counter within an eighth of the free ones, and stores it in a second row of the identity's kind. The first `bind` of
  that epoch quarantines every content file at or above it. `former-epochs/` tells a first `bind` from the undoing of a mistaken one.
- `bind` compares the certificate unless the cluster was restored.

**What cannot be done.** Restores of one backup share no state, so their numbers cannot be disjoint for certain. A counter derived from the clock
was considered: 2^39 numbers last 30 years only at 580 a second, which is far below a shard's rate. So a library's stale handle can still meet a
new inode, with a probability of about N / 2^35 after N numbers on a shard. Contents cannot. No process can revoke another host's open
descriptor either: one that is stopped between its check and its system call, for the whole wait, completes that call.

**Tests.** The scripts, and `DataDirectoryTest.ABindingStopsAMountThatChecksRarely`, `OnlyTheFirstBindingOfAnEpoch...` and `TwoRestoresOfABackup...`.
Nothing was run on NFS.

**Cost.** A clock read for each change of contents, and two `statx` calls a second. Changes fail while `identity.toml` cannot be examined. A restore
uses a sixteenth of the free inode numbers on average. The new row and directory are ignored by release 0.2, as read in its code, so no format version changed.
