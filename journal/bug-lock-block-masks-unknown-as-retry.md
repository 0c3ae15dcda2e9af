# A Python lock block replaced its body's error

**Found by** an independent test of the client libraries, by a model. Scripts: `lock_block_masks_unknown_as_retry`,
`interrupted_lock_block_stays_held`, `forked_child_exit_code_replaced`.

**How it showed.** A write raised `UnknownOutcomeError`, and the block's unlock replaced it with `RetryError`, so the program applied
its change twice. A block that Ctrl-C interrupted got its lock later, and the session's writes then failed with `LockLostError`.
A forked child that left a block by `sys.exit(0)` exited with 1.

**Cause.** `finally: self.unlock(...)` raised its own error, and the acquisition was outside the `try`.

**Fix.** `_release_at_exit` encloses the acquisition, for explicit locks and file locks. It suppresses the release's error if the body
raised one, and releases nothing in a forked child. A scope can end while its `Lock` is in flight. Its fence ends at once, and
the session repeats an unanswered release by itself. Because of that, the end of a scope reports `unknown` and never `retry`.

Swallowing the unlock's error after a successful body was the other option. It would hide an outage, and programs that resend that error already work.

**Tests.** The scripts, `test_failed_unlock_keeps_the_error_of_the_block`, and `ExplicitLockScenario.ScopeThatEndsDuringItsLockIsReleased`
and `SessionCompletesAFailedUnlockOfAScope`.

**Cost.** An interrupted block still waits in the servers' queue, so it can break the holder's lock as before.
