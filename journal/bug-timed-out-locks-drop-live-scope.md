# Bug: timed-out locks make the server drop another thread's hold

State: fixed. Script: `timed_out_locks_drop_live_scope`. Found by an independent test of the libraries and tools, by a model that wrote none of the code.

- **Symptom.** A write in an open block failed with `lock_lost`, without any other session.
- **Cause.** At 256 holds of one session on an inode, the server dropped all that the request did not name, also one that was granted after it was sent.
- **Fix.** It drops only the oldest. That is a live one only if about 250 later holds were granted while the request was in flight. The script is the test, run by hand.
