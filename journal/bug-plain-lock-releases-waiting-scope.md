# Bug: a plain `Lock` replaces the hold of a scope that waited with it

State: fixed. Script: `plain_lock_releases_waiting_scope`. Found by an independent test of the libraries and tools, by a model that wrote none of the code.

- **Symptom.** Another session acquired the lock while the scope was open.
- **Cause.** A plain lock replaced all holds of its session except the scopes whose tokens were known when it was sent.
- **Fix.** Once a session has used a scope, a plain lock lists the holds that it replaces. A plain unlock does so while a scope is being acquired. The test is `ExplicitLockScenario.PlainLockKeepsAScopeThatWaitedWithIt`.
- **Rejected.** A flag in the stored hold would change the format of the store. Listing in every session would let concurrent relocks fill its limit of 256 locks.
- **Not covered.** A scope that begins after such a request was sent, and overtakes it: the first scope of a session.

## Found in the first fix

By an independent test of that fix, by a model that wrote none of the code.

`unlock_keeps_unknown_lock`: any waiting scope made an unlock skip the holds with unknown tokens. A second fix narrowed that to scopes that may be on the same inode, which every scope by path is.

Now the unlock always releases the unknown holds, and names the sequences of the scopes in flight. The authority looks up their tokens in its stored results, and also keeps the holds of later
sequences. If one of those results is gone, it releases only the holds that have a fence. The tests are `ExplicitLockScenario.UnlockReleasesALockWithAnUnknownOutcomeBesideAWaitingScope`
and `UnlockOfUnknownLocksKeepsAScopeWhoseReplyIsOnItsWay`. The cost is a field of protocol 4.

Rejected: a flag in the stored hold, because the unknown lock can be a scope's too. Acquiring an overlapped scope again would starve it beside a thread that keeps unlocking.
