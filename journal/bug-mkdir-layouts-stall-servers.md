# Bug: mkdir layouts stall servers

One user's mkdir calls with 1,024 fragments stall the event loops of all servers.

State: open. Found by an independent test, by a model. Script: `tests/reproductions/mkdir_layouts_stall_servers.py`.
A cause that was only read in the code is a suspicion.

- Observed: uid 1000 sends 30,000 `mkdir` calls with `fragment_count` 1,024. Root's creates in an unrelated directory wait 6.8 to 11.7 s, and each server logs
  `an event loop is stalled` 2 to 6 times. In 2 of 3 runs over 20,000 of the calls timed out. In a separate run the servers' peak memory was 1.2 to 1.7 GB.
- Repeated: 3 of 3, all at a machine load over 100, so the times would be shorter on an idle host. Control (no layout): PASS, 2 of 2, no stall.
  With 4 fragments, one of two runs stalled too (3.8 s). 3,000 calls with 1,024 fragments gave one stall and 1.3 s.
- Cause (read, not traced): such a call builds, journals and applies 1,024 fragments, and has a participant on up to 32 shards (src/server/namespace/operations/mkdir.cc).
  But `get_call_weight` (src/server/session/call_weight.cc) counts it as 1, and `find_call_work` (src/server/shard/request_batcher.cc) as any mutation.
  Prepares and decisions bypass the work queue, so admission does not bound their work in one iteration.
