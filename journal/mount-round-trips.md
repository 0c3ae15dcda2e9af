# The round trips of a file through a mount

## Problem

A file that is created, written, closed and renamed took 9 sequential round trips, 6 of them under the kernel's lock of the directory. At a round trip of 10 ms a mount published 14 files/s,
and on separate machines each file held that lock for 72 ms ([where the time goes](where-the-time-goes.md)).

**The roofline.** No reply may precede its commit, so the lock must cover the create and the rename. With a commit of 1.1 ms that allows 450 renamed files/s, and at a round trip of 10 ms 45. The close
adds a third commit outside the lock.

## What was built

| Change | Removes | Calls with a rename | Round trips under the lock |
|---|---|---|---|
| Before | | 8, and 2 revokes | 6 |
| A session returns its grants before it writes their keys | The revokes before the publication and the rename | 8 | 5 |
| The create's reply has grants | The stat after the create | 7 | 5 |
| A lookup needs no size group | The lookup of the rename's source, since the close has just changed that group | 6 | 4 |
| Early lookups | The lock from both lookups of absent names | 6 | 2 |

The last two counts of calls are from the servers' counters; the other figures follow from the protocol. The first three changes were not timed apart, because each needs the others: a grant with the create
would only add revokes without the return.

Twenty processes renamed every file, through a proxy that added 10 ms, on a loaded machine, in a build with `-O1`. The runs alternated.

| Build | ms for each file | Files/s |
|---|---|---|
| The first three changes | 55.3; 55.8 | 18 |
| With early lookups | 34.5; 32.5 | 30 |

## Where the lock's time goes now

`PRELOAD=50000 scripts/measure-mounts 1:600:5 16:8000:5` ran on a quiet machine with 32 cores, 16 servers and a directory store, in a release build with temporary timers and switches. Release 0.4.1 had
published 145 to 162 and 1,246 to 1,495 files/s there. The times are means of 400 creates and their renames, in ms: from the request to its reply, and from the previous reply to the request.

| Mounts | Variant | Files/s | Create, and before it | Rename, and before it |
|---|---|---|---|---|
| 1 | Default | 231; 199 | 1.9 to 2.4, and 0.6 to 0.7 | 2.0 to 2.5, and 0.9 to 1.1 |
| 1 | No early lookups | 197; 176 | 1.7 to 2.2, and 1.1 to 1.2 | 1.9 to 2.3, and 1.4 to 1.6 |
| 1 | No spacing of a session's frames | 224; 204 | 1.9 to 2.4, and 0.6 to 0.7 | 2.1 to 2.6, and 0.9 to 1.1 |
| 1 | No other actors | 261 | 1.8, and 0.5 | 1.9, and 0.8 |
| 16 | Default | 1,760 | 3.8, and 1.7 to 2.0 | 3.7 to 3.9, and 3.0 to 3.1 |
| 16 | No early lookups | 1,638 | 3.7 to 3.8, and 2.3 to 2.4 | 3.9, and 3.0 to 3.1 |
| 16 | No other actors | 2,311 | 3.2 to 3.4, and 0.9 to 1.0 | 3.4, and 1.5 |

**The targets of 350 and 4,000 files/s are missed.** A file holds the lock for 1.5 mutations, and one takes 2 ms where 16 servers and the store sync one disk. That alone allows 333 files/s, and at 3.8 ms 2,800 on 16 mounts.
The rest is the kernel's 3 requests before a create and 6 before a rename. Early lookups gain 13% to 17% on one mount. The spacing of frames, which was the first suspect, costs nothing here.

## Returns

The first plan listed the keys in the mutation, and refused grants on them until its reply. But a mutation can time out without a reply, and waits in queues that later reads overtake. A message of its own is
handled on arrival, and makes the rule local: a grant counts unless its key was returned after the request left. One class implements that for both tiers. It remembers 8,192 to 16,384 returns, and an
older request gets no grant. It replaced a special case, by which the session server revoked the caller's grants before an unlink.

Grants on every new file would fill the authorities' tables within seconds at 100,000 files/s, and each eviction is a recall and a revoke. So the library returns them with a later mutation, and the sweep of
unused keys speeds up while it finds many.

| Wrong guess | Found by |
|---|---|
| A return can reset the time of the key's last write, so that it does not cool | `tar` took 3.9 reads for each file: the publication and `futimens` are two writes without a grant in between. Now only a write that needed a recall counts, and such a file takes 1 |
| The creator's server is already registered as a holder | A scenario in the simulator, where the create was its first call. A mount's lookup had hidden it |

Planted bugs, each alone, in 200 seeds of the simulator that all pass without one:

| Bug | Failed seeds | Other tests that fail |
|---|---|---|
| The client accepts a grant from before its return | 1 | `GrantReturnTest` |
| The session server does | 0 | `LeaseTest` |
| It returns a key that another client holds | 0 | `LeaseTest` |
| It returns a key whose revoke is unacknowledged | 0 | `LeaseTest` |
| The reply to a mutation claims grants that the authority has refused | 6 | Not run |

The random workload rarely has a write inside these windows, so the directed tests and `models/grant_return.pml` carry the proof.

## Early lookups

Nobody can hold a grant on all absent names of a directory in which 2,000 mounts create. But a caller that waits for the lock has already passed the directory's permission check, where the mount can read its path.
A lookup that starts then lies within the system call, and so is linearizable. It widens the window in which another mount can take the name, [which needed care](bug-create-loses-two-races.md).

The alternative was to send these calls straight to the shard's leader. Counting hops between separate machines, that leaves 54% of the time under the lock, and early lookups 63%. It was not built, because it needs a connection to each
hot server, the create could bring no grants, and it gains nothing on a client's slow link.

## What stays

- **The third commit.** FLUSH does not show whether a descriptor is the last, so the lease ends only at RELEASE, after `close` has returned. Releasing at FLUSH would need a sentinel under the inode's lock, or a later append could
  overwrite another mount's bytes. A lease that is never released would make each later writer recall the creator. The commit delays no call, and is one of the 3.5 mutations of the main job's file.
- **The kernel's requests.** The main job takes 52 for each file at depth 6: a lookup, a getattr and a read of the ACL for each directory of each path. In a profile of 2 writers on 4 cores, waking and switching threads took 42% of the mount's
  time, reading callers' stacks about 14%, and the library's thread 16%. Only timeouts in the kernel, or giving up its permission checks, would remove those requests, and neither is safe.
