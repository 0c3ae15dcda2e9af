# Bug: An upgrade beside a cut-off server stops all shards

State: fixed. Found by an independent test of the operator's tools, by a model. Script: `upgrade_beside_cut_off_server`.

- **Symptom.** One server of 3 had lost its links to both peers, but its client port worked. Status showed it as `up`. `cluster upgrade` restarted
  server 0, and `0 of 32 shards serve` for the 30 s that were watched: server 0 could not be confirmed without server 2.
- **Cause.** `is_up` meant "confirmed once, and no stalled loop". It needed no contact with a leader, and the command trusted one sample of it.
- **Fix.** `ParticipationMonitor` keeps, for each group, the last time at which the replica led with a quorum, or durably held the commit index
  of a leader that heard it. A server is up only if all those times are under 3 s old. That covers lost links, one-way links and snapshots. The command
  needs 5 s of good answers before each restart, which exceeds the time of detection. A fault that begins later is a fault during the upgrade.
- **The same mistake.** With a failed link, all three servers really are up, but the third relays for the other two. The command now refuses to stop it.
  Status also repeated the cut-off server's claim that a recovery waits for the healthy ones; a server that is up is no longer listed as awaited.
- **Tests.** `ParticipationTest.*` in `replication_test`, and `UpgradeCheckTest.*` in `membership_test`.
- **Cost.** An upgrade takes 5 s longer for each server. The healthy survivors of a shard without a quorum show as `catching_up`, as does a server that
  overload keeps seconds behind. No format or message changes.
- **Rejected.** Asking for a current leader, without the 3 s, would take the healthy servers down during each election. Refusing on `awaited_servers` alone misses a
  server that hears its leader but is not heard. The cleanup after a rebuild read `is_up` too; it now asks for confirmation alone, because a full disk would
  otherwise prevent the deletion that frees it.
