# A session's move made one rename block all others

`ARenameThatWaitsForAPausedClientDelaysNoOther` failed once under AddressSanitizer: the second rename ended after the blocked one.

A script that repeats its steps failed in 1 of 114 tries on 0.4.1, and in 4 of 136 on this release under the sanitizer, both on an overloaded host. Its release build passed 612 tries.
The first rename stayed in its first request, and so kept the kernel's lock of renames between directories. The first guesses were signed handles and the router's resends.
The servers' counters decided it: `session.redirected` rose in all 4 failures, and in 13 of the 132 other tries.

The balancer had moved the mount's session during the rename. A resent mutation ignores `fail_if_slow`, because its first copy may still apply.

| Option | Result |
|---|---|
| Decline the `Redirect` during such a rename | Insufficient, because the rename can start during the handshake |
| Abandon the move at the target's answer | Built, and deleted again: failovers and degraded servers still resent the rename |
| Journal the `busy` of a resent rename | It needs a second search for earlier results |
| **Void the resent copy after 100 ms** | Chosen. That path existed, and journals that no copy applies. The library then sends a new mutation, which reports `busy` after another 100 ms |
