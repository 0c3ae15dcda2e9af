# Bug: A live holder loses its file lock on a slow link

State: fixed. Script: `own_writes_starve_lock_renewal`. Found by an independent test of the client libraries, by a model that wrote none of the code.

- **Symptom.** 150 threads wrote xattrs of 64 KiB over a link of 2 MB/s. All writes succeeded, and another session got the holder's lock after 10.3 s.
- **Cause.** A renewal queued behind the session's other calls, and its timeout of 2 s passed in transit, at each attempt.
- **Fix.** While a session has file locks, it sends other calls only if less than 256 KiB is unconfirmed. The answer to a `RenewLease` confirms all earlier bytes,
  because the server reads a connection in order.
- **Rejected.** Counting the bytes of unanswered calls: a few writes that wait for a lock would then block all others. A second connection needs a second server selection.
- **Tests.** `SendWindowTest`. The script asserts a real time, and is run by hand.
- **Cost.** A session with file locks sends at most 256 KiB in each round trip. Below about 128 KiB/s, a renewal can still time out.
