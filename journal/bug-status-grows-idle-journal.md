# Bug: `cluster status` grows an idle server's journal

State: open. Script: `status_grows_idle_journal`. Found by an independent test of the fixes, by a model that wrote none of the code.

- **Symptom.** The journal grew by 4 KiB for each call, 1,719 KiB in 240 s, and was not trimmed.
- **Cause (read).** To find a hung disk, `ParticipationMonitor::probe_journal` appends and syncs a record. `Checkpointer::start_checkpoint` returns before the trim if no shard has a new commit.
- **Untried.** Trim the journal in that case too.
