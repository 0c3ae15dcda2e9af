# A burst of mkdir calls with many fragments stalls the servers

**Found by** an independent test of overload, by a model that wrote none of the code. Script: `mkdir_layouts_stall_servers`.

**How it showed.** During 30,000 `mkdir` calls with 1,024 fragments, unrelated creates waited up to 12 s, and every server logged a stalled loop.

**Cause.** Such a call was admitted like any mutation, and the work of its participants bypasses the work queue.

**Fix.** A plan is charged for its participants and fragments. On one shard, one user's large plans run together only up to 8,192 units.

**Test.** `ManyWaitersTest.FewLargePlansOfOneUserAreInProgressTogether` in the simulator.

**Cost.** About 7 such calls of one user are in progress on a shard, so part of a large burst times out. Those that wait for a shard without a leader delay that user's other large plans.
