# Waiting xattr writes take over 3 GiB

**Found by** two independent tests, of limits and of locks, by models that wrote none of the code.
Scripts: `waiting_xattr_writes_memory`, `waiting_xattr_writes_exhaust_memory`.

**How it showed.** Thousands of one-byte xattr writes to a file with 15 large xattrs waited for a paused reader. The leader exceeded 3 GiB.

**Cause.** Each waiting write kept its plan, with a new copy of the whole row. When the lease ended, all ran in one iteration, and each version stayed in the row cache:
the log's space was tested only before the wait.

**Fix.** A transaction drops the rows of its plan before each wait, and so does a waiter for an explicit lock. `PlanAdmission` charges a plan for the bytes of its rows, and runs
none while the log is overfull. Concurrent loads of one stored row share one read; each would otherwise have had its own copy.

**Tests.** `ManyWaitersTest.LargePlansBehindAGrant` and `LargePlansBehindAnExplicitLock` bound the heap during the wait, and the writes of one iteration.

**Cost.** A shard runs about 512 KiB of plans in one iteration, and the rest in the next ones.
