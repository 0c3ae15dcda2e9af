# Bug: an interrupt at the end of a Python lock block leaks its lock

State: fixed. Script: `interrupted_block_exit_leaks_lock`. Found by an independent test of the libraries and tools, by a model that wrote none of the code.

- **Symptom.** After about 1 in 200 interrupts, the lock stayed held until the session closed.
- **Cause.** The signal handler raised after the body had ended and before the unlock reached the session.
- **Fix.** An exception during the unlock repeats it once, with a timeout of 0.1 s; the session completes it. A second interrupt within that repetition can still leak the lock. The script is the test.

## Found in the first fix

By an independent test of that fix, by a model that wrote none of the code.

`interrupt_after_error_leaks_lock` is fixed: the release after an exception of the body was not repeated.
