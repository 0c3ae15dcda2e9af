# Bug: `resend` refuses the error of a Python file lock

State: fixed. Script: `resend_refuses_file_lock_error`. Found by an independent test of the libraries and tools, by a model that wrote none of the code.

- **Symptom.** `resend` raised `EINVAL` for the `UnknownOutcomeError` of a `flock` block.
- **Cause.** File lock calls have no pending mutation.
- **Fix.** For an unlock, `resend` repeats the unlock. An acquisition raises `RetryError`, because the session undoes a late grant. The script is the test.
