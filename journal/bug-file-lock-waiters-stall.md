# One user stalls the servers, or takes a whole shard

**Found by** independent tests of limits, of locks and of the mount's contents, by models that wrote none of the code.

All have one kind of cause: work or capacity that a client can accumulate had no bound, or none for each user.

| Scripts | How it showed | Cause | Fix |
|---|---|---|---|
| `file_lock_waiters_stall` | 30,000 idle waiters stalled all servers | Each sweep compared each waiter with each holder, in one step | `RangeIndex` finds a conflicting hold without a scan. The search for offers runs in slices, and only after a change or while a waiter yields to an earlier one |
| `deep_moves_stall_servers` | 12,000 moves to depth 2,000 caused elections | Plans of 2,000 locks were admitted like any other, and all ran together | `PlanAdmission` charges their size, and a semaphore bounds one user's large plans in progress |
| `reserved_generations_stall`, `many_failed_copies_stall_servers` | An unlink or an append stalled each leader | One step journaled a removal for each of millions of reserved generations | A reservation ends after 256 later ones, and its removal is journaled then |
| `waiting_mutations_starve_shard` | Another user's calls failed with `EAGAIN` | One limit counted the mutations of all users | Users with under 512 mutations may exceed it, and so may sessions with few file lock ranges |
| `deep_ancestor_check_stall` | Calls by handle at depth 20,000 stalled a server | The check never yielded while the ancestors were cached | It yields after 128 levels, and users take turns |

Slices alone did not suffice for the file locks: taking 30,000 locks was itself quadratic, and the script's setup timed out on a loaded host. A limit on reserved generations that refuses further ones
would have left a file without a writer for good, after a long outage of the data directory. A share of four fifths for each user would have lowered the documented limit of mutations.

**Tests.** `FileLockTableTest`, `ReservedGenerationsTest`, and in the simulator `ManyWaitersTest.OneUsersWaitersLeaveCapacityForAnotherUser` and `FewLargePlansOfOneUserAreInProgressTogether`.
The ancestor check has only its script.

**Cost.** One user's deep moves run a few at a time on each shard, so most of a burst of 12,000 still time out. A shard can hold up to four times 32,768 mutations. For a file that version 0.2.0 left with over 256 reserved
generations, only the last 257 are removed. A mount removes its failed copies itself, so only those of crashed mounts can remain. An ancestor check takes one iteration for each 128 levels.
