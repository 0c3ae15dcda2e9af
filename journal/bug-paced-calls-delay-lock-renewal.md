# Bug: under overload, other calls delay the renewal of file locks

State: fixed. Found by a model that read the code. It was reproduced in unit tests only.

- **Cause.** Calls that left the pacer skipped the [send window](bug-own-writes-starve-lock-renewal.md). The renewal itself also queued in the pacer, behind the mutations of uid 0.
- **Fix.** The pacer releases calls only while the window is open. Lock batches are not paced, since a session has one in flight for each shard.
- **Tests.** `SendWindowTest.PacedCallsWaitForTheWindow` and `ARenewalOfFileLocksIsNotPaced`. **Cost.** None known.
