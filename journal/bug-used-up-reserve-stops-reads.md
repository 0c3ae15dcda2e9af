# Bug: a used-up reserve stops reads and deletes

State: open. Found by an independent check of the manual's contradictions, by a model. Script: `tests/reproductions/used_up_reserve_stops_reads.py`.

- Trigger: another program keeps filling the disks of all three servers, so it also takes the space of the released reserves. Clients keep writing until the journals' reserved files are used too.
- Observed: a new session then completed 0 of 64 stats and 0 of 64 unlinks in 10 s each, while `cluster status` said that all shards serve.
- Cause: a delete needs a commit, and the journals have no space. By reading, a stat waits for the uncommitted change of its inode, and for the commit of its server's row in `HolderRegistry`.
- Tried: [files whose blocks no other program can take](bug-reserve-useless-on-ext4.md). They add up to 12 MiB of journal, which only postpones it. The script stopped after 300 rounds of chmods, which
  those files outlast, and which release 0.3.0 also survived once. It now continues until a call fails.
- No reserve lasts for ever: a checkpoint needs new space before the journal can be trimmed.
- Untried: refuse every change but a delete on full disks, and answer a read without a grant while its registration cannot commit.
