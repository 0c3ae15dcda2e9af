# Bug: a writer loses its position among the waiters when a recovery ends

State: fixed. Found by a model that read the code.

- **Symptom.** After a failover, a later locker overtook a writer that waited for an explicit lock, which cost the writer another lease.
- **Cause.** `WriteBarrier::clear` cancelled the waits that it had begun during the recovery, and queued again.
- **Fix.** A wait in progress continues. **Test.** `ExplicitLockScenario.AWriterKeepsItsPositionAtTheEndOfARecovery`. **Cost.** None.
