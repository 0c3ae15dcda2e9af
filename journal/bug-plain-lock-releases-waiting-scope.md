# Bug: a plain `Lock` replaces the hold of a scope that waited with it

State: fixed. Script: `plain_lock_releases_waiting_scope`. Found by an independent test of the libraries and tools, by a model that wrote none of the code.

- **Symptom.** Another session acquired the lock while the scope was open.
- **Cause.** A plain lock replaced all holds of its session except the scopes whose tokens were known when it was sent.
- **Fix.** Once a session has used a scope, a plain lock lists the holds that it replaces. A plain unlock does so while a scope is being acquired. The test is `ExplicitLockScenario.PlainLockKeepsAScopeThatWaitedWithIt`.
- **Rejected.** A flag in the stored hold would change the format of the store. Listing in every session would let concurrent relocks fill its limit of 256 locks.
- **Not covered.** A scope that begins after such a request was sent, and overtakes it: the first scope of a session, or one beside an unlock that follows a lock with an unknown outcome.

## Found in the first fix

By an independent test of that fix, by a model that wrote none of the code.

`unlock_keeps_unknown_lock`: any waiting scope made an unlock skip the holds with unknown tokens. Now only one that may be on the same inode does. That remainder is **open**,
and is the lesser harm: a waiter breaks the leftover hold, whereas releasing a scope's hold ends its exclusion unnoticed. A flag in the stored hold would close both.
