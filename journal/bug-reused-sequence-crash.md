# A journaled step aborts every leader

**Found by** independent tests of access control and of the servers' design, by models that wrote none of the code.
Scripts: `reused_sequence_crash`, `dangling_name_aborts_leader`.

**How it showed.** A single-user client gave several renames one sequence number. Two servers aborted in `ResultTable::add_result`, and
again after each restart. An unlink of a name whose inode's shard had been emptied did the same in `RowBatch::read_existing`.

**Cause.** A participant voted on locks and facts, but assumed that the steps could then be applied. The decision is durable, so an
assertion in the application stops every leader. Only the lock of the source name kept a second result with the same client and sequence
from being prepared, and two different renames have different names.

**Fix.**

- Applying a decided step never aborts. `StepApplier` skips a step whose inode, link, directory or fragment is absent or has another type, and
  `record_result` keeps the first result. The shard counts and logs it. A cluster that is already in this state starts.
- Recovery tolerates prepared rows with conflicting or foreign locks, a decision of a wrong term, and two decisions of one transaction.
- `PreparedResults` indexes the results of prepared transactions. A mutation waits while its id is there, a delegation is not executable,
  and a batch takes each id once. The index also replaces a scan of all branches for each void request.
- A shard that has used its 2^39 numbers answers `ENOSPC` to creates, links and explicit locks, and still removes.
- A void request asks 64 shards at a time, which is what admission charges for it. With 4,096 shards, it could exceed the router's 2^24 requests.

A nonce in `DelegationQuery` was not enough, because a restored staged row belongs to no running mutation. Refusing the unlink of a dangling
name would have left no way to remove it. The assertions that only damage within one shard reaches remain.

**Tests.** `ReusedSequenceTest` in the simulator sends raw frames beside crashes, and requires that nothing is skipped. `DecidedStepTest` applies
each contradicting step, and `TwoPhaseCommitTest` restores contradicting rows.

**Cost.** One lookup in a usually empty map for each mutation. No format changes.
