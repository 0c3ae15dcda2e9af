# Bug: stored results can go before 15 minutes

State: open. Script: `busy_session_loses_stored_result`. Recorded as a limit of the design; a model reproduced it on 0.3.0.

- **Symptom.** A session kept the errors of over 128 runs of `unknown` mutations, and made 140,000 more on that shard. The resend of its last error stayed `unknown`. Nothing applied twice.
- **Cause.** Beyond 128 runs, the session's floor stops, so the shard keeps all later results and evicts the oldest at 131,072. The limits for a whole shard evict likewise; those were not reproduced again.
- **Rejected on paper.** Refusing new mutations instead: one forgotten error would stop a session, and dead sessions a whole shard, for 15 minutes. Higher limits only move the case.
  So does letting one run cover the short gaps between nearby errors: it would pass the script, but not one with errors further apart. Merging older runs does not work, because a shard has already released the gaps and keeps at most 256 runs.
- **Untried.** Keep evicted results in the store only, and read them when a resend arrives. That needs a new kind of row, and its expiry.
