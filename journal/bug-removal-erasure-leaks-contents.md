# Bug: removal erasure leaks contents

A single-user client erases removal records of root's files, so their contents are never deleted.

State: open. Found by an independent test, by a model. Script: `tests/reproductions/removal_erasure_leaks_contents.py`.
A cause that was only read in the code is a suspicion.

- Observed: a single-user certificate (uid 1000) sends `RemovalErasure` for generation 0 of root's 0600 files while root truncates them to 0. After the client has stopped
  and root has removed the files: `8 of 8 contents remain after their removal` (3 retentions later; no record names them any more).
- Repeated: 3 of 3. Control (`IdentityRead` at the same rate): PASS, 0 of 8 remain.
- Cause (predicted from the code): src/server/session/authorization.cc, `is_call_permitted`, lets every role send any `ContentCall`. `ContentService::handle_request(RemovalErasure)`
  (src/server/shard/content_service.cc:99) does not check that the caller was given the record. A `superseded` record is due at once, and all its fields are predictable.
- Not run: `unlinked` and `truncated` records, which a client that wins the `RemovalScan` passes would be given.
