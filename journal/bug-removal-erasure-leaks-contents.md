# Bug: removal erasure leaks contents

State: fixed. Script: `removal_erasure_leaks_contents`. Found by an independent test, by a model.

- **Symptom.** A single user sent `RemovalErasure` for root's files while root truncated them. 8 of 8 content files were never deleted.
- **Cause.** Every role could send any `ContentCall`, and all fields of a `superseded` record are predictable.
- **Fix, tests and cost.** The call needs an admin or the id of the data directory; see [bug-content-usage-reveals-size.md](bug-content-usage-reveals-size.md).
