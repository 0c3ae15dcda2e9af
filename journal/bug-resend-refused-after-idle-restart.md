# Bug: The request epoch is not durable, so resends are refused or expire early

State: open. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `resend_refused_after_idle_restart`

After a power loss of a cluster that had no mutation for over 8 minutes, a mutation in flight cannot be resent.

- Observed: a cluster has had only reads for 535 s. All servers stop while a create is in flight, and restart at once. A new create of the same session succeeds
  after 1.5 s, but the one in flight is refused until its timeout: `FAIL: the create in flight ended after 30.0 s with UnknownOutcomeError`.
  A further resend succeeded 56.4 s after the crash, which is 535 - 480 s; the servers counted `session.future_epoch 379`.
  By that formula, after a night without mutations the outcome would stay unknown for hours (not run).
- Repeated: 3 of 3 (each takes 10 minutes). Control (one mutation just before the crash): PASS, 1.6 s.
- Cause (confirmed by the counter and the 56 s): the request epoch counts seconds, but is stored only with results. After a restart of all servers it resumes at the
  newest result's epoch (src/server/shard/authority.cc, `raise_request_epoch` in `recover`). A resent mutation keeps its original epoch, and
  `CallRunner::has_future_epoch` (src/server/session/call_runner.cc) refuses it while that is over `max_epoch_lead` = 480 ahead.
- Same mistake (not run): every restart of a cluster of one server. result_expires_early_after_epoch_jump has the same cause.
- Found by an independent test of the recorded histories under faults, by a model that wrote none of the code.

## `restart_expires_new_mutations`

A mutation that times out while an older cluster restarts can never be resent: its result is "no longer stored".

- Observed: all three servers are killed, and two start and wait for the third. A create times out with `unknown`. The third starts, all shards serve, and the resend gives at once:
  `The outcome of the mutation is unknown (the servers no longer store the result of the mutation) ...; the name is ENOENT`
  The same by handle, by uncached path and in the root. Nothing applied, but the caller cannot learn that.
- Repeated: 2 of 2 runs, 6 of 6 restarts (16 minutes a run), and 4 of 4 on a copy of an aged cluster. Control (the timeout comes from paused servers, without a restart): PASS.
- Cause (from the code; `mutation.repeated` counts the answer): a restarted server's request epoch starts at 1 (src/server/mesh/mesh_endpoint.h:178), and only an authority
  raises it, once its shard has a leader (src/server/shard/authority.cc:63). Sessions are accepted as soon as a majority is heard, and get that low epoch (session_channel.cc, `send_lease_update`).
  A resend keeps it (src/client/call_table.cc:165), and `find_result` (src/server/namespace/result_table.cc) answers `expired` for any epoch up to `expired_epoch_`.
  One idle or killed session is enough to have raised that value.
- Same mistake elsewhere (from the code): a call that is resent automatically in that window, because its session moves or a leader changes, ends in the same way without any timeout.
  resend_refused_after_idle_restart is the opposite case of the same root: the epoch is not durable.
- Found by an independent test of the namespace, locks and totals, by a model that wrote none of the code.

## `result_expires_early_after_epoch_jump`

After two restarts of a cluster that had been idle, a stored result expires after 8 minutes instead of 15.

- Observed: after 465 s without a mutation, all servers restart while a create is in flight. Another session then gets `unknown` for an applied create, and the servers
  restart again. `FAIL: the create made inode ...; 480 s later, its resend gave UnknownOutcomeError ... (the servers no longer store the result of the mutation)`
- Repeated: 2 of 2 (each takes 16 minutes). Control (one mutation just before the first restart): PASS. Without an idle time, checker/late_resend.py got results up to minute 15.
- Cause (read, and predicted before the run): the first restart takes the request epoch back by the idle time. The resent create keeps its later epoch, which
  `ResultTable::record_result` stores (`raise_epoch`, src/server/namespace/result_table.cc). The next leader of that shard raises the whole cluster's epoch to it
  (src/server/shard/authority.cc:63), so every result stored meanwhile ages by up to 480 s at once.
- Same mistake (not run): any change of that shard's leader should do in place of the second restart. resend_refused_after_idle_restart has the same cause.
- Found by an independent test of the recorded histories under faults, by a model that wrote none of the code.

## `future_epoch_expires_results`

A single-user client makes the servers drop other clients' stored results within seconds.

- Observed: a single user sends renames whose epoch is 480 ahead during a rolling restart: `the request epoch went from 2 to 2414`. For an admin's mutation,
  `after 38 s, the resend returned UnknownOutcomeError(... the servers no longer store the result of the mutation)`.
- Repeated: 3 of 3. Control (the server's own epoch): PASS.
- Cause (predicted from the code): src/server/session/call_runner.cc:96 accepts a lead of 480 from any role, also on a first copy. `ResultTable::record_result` stores it,
  and the next leader raises the whole cluster to it (shard/authority.cc:63). Each change of leader allows 480 more.
- Found by an independent test of the servers' recorded and suspected faults, by a model that wrote none of the code.

## A fix that is not applied

Commit ec1529d stores the request epoch, and moves sessions off a server that cannot send. With it, the scripts of both bugs pass. It is in the history, but not in the tree, because its change of
timing fails two simulator tests, which were left unchanged:

- `DeepTree.EveryAncestorBecomesExactAlsoAfterAPowerLoss` takes 2,466 ms against 2 s in one seed of six. A transfer of the root shard's leadership interrupts a rollup, whose suspensions then last their full
  1.5 s. Untried: let a new authority of that shard resume all suspensions.
- In `Simulation.PromisesHoldUnderFaults`, the probe `txn.last_agent_repeated` never ran on two of three bases. No promise was violated.

The commit also changes one case of `mesh_test` and two of `result_table_test`, which nobody else has checked.
