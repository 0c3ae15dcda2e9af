# Bug: an unrelated shard without a leader blocks the resend of a chained mutation

State: open. Script: `leaderless_shard_blocks_resend`. Recorded as a limit of the design; a model reproduced it on 0.3.0.

- **Symptom.** A create by an uncached path lost its reply. While another shard had no leader, its resend stayed `unknown`, although new creates in that directory succeeded. It takes more failures than the cluster tolerates.
- **Cause.** The client does not know which shard may have executed it, so it must be voided on all (`void_mutation`).
- **Rejected on paper.** Voiding it only on the shards that answer, or where the path leads now, can apply it twice: `VOID_ON_PATH_SHARD` of `models/chained_mutation.pml`.
  Returning the first stored result in any order helps only if the mutation was executed.
- **Untried.** Do not chain mutations. That removes the case, and costs each mutation by an uncached path a second round trip.
