# The library released the wrong explicit lock, or dropped its fence

**Found by** an independent test of the client libraries, by a model. Scripts: `unlock_releases_other_lock`,
`nested_lock_block_releases_outer`, `resend_drops_fencing_token`, `resent_unlock_erases_new_fence`.

**How it showed.** In each script, a counter that two sessions increment under a lock lost an acknowledged increment.

**Cause.** A lock was identified by path and groups. An unlock preferred the inode that its path named now. A second block on an
inode replaced the first one's lock, and its end released both. Each new sequence number of a write copied the session's current
fences. The result of an unlock erased whichever token the session had by then.

**Fix.**

- A mutation copies the fences once, when it begins.
- A client can have several holds on a group. `LockOperation` and `UnlockOperation` select the holds that they end by token.
- `ScopedLock` and Python's block pass a `LockScope`, which the caller draws before the call. Only that scope's end releases the lock.
- A plain `Unlock` takes the latest lock that was taken through its path, and only locks that existed when it began. After a
  `Lock` with an unknown outcome it releases every hold but those that it must keep.
- `lock_lost` names the lost token, so that a new scope can replace exactly a lock whose loss was reported.

**Options that failed on paper.**

- One hold for each group with a count in the client: a second thread's `Lock` races with the first one's `Unlock`, and an upgrade
  from shared needs a new token, which hides a loss from the outer block.
- A hold for each scope and nothing more: a nested `Lock` queues behind a waiter, who then breaks the outer lock, so two sessions with nested
  blocks never finish. Sharing the token without a message was [wrong too](bug-new-lock-block-shares-broken-lock.md). Also, a write carries all of the session's fences, so one
  thread's unlock failed the other's write. The release of such a token now waits until the next scope on the inode ends.
- Not recording the token of a `Lock` that is resent after an unlock: the program has a successful lock then, and would write unfenced.
  Its writes fail with `lock_lost` until it unlocks.

**Tests.** `ExplicitLockScenario`, `FencingCheck`, and `test_threads_with_overlapping_lock_blocks_lose_no_lock`. The simulator's lockers
now share sessions, nest plain and scoped locks, and resend locks and unlocks. The checker follows each lock to its own release, and
checks a write however late it ends.

**Cost.** Two messages changed; no stored format did. Each scope counts toward the 256 locks of a session.
At exactly 256 locks, only one replacing `Lock` may be in flight, because two could exceed the limit.
