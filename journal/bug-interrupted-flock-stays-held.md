# Bug: an interrupted Python `flock` keeps its lock

State: fixed. Script and test: `interrupted_flock_stays_held`. Found by a sporadic failure of `test_an_exception_from_a_signal_handler_ends_a_wait`.

- **Symptom.** After a signal had ended one session's wait, another session could not lock the file until its timeout.
- **Cause.** Since the fix of `false_edeadlk_after_eintr`, a cancelled wait makes one last attempt. The binding raised at once, so the block's unlock could precede that attempt, which then acquired the lock.
- **Fix.** The binding waits for the end of the cancelled call before it raises. **Cost.** The exception comes up to 0.2 s later.
