# Client cache and path resolution

## Problem

A cached stat must run at 10 M/s by handle and 2 M/s by a path of depth 6, scale with the threads of one session,
and check the lease clock every time. A process can hold 15,000 sessions, so a session must be small. A revoke must
not wait behind readers.

## Reader lock

| Option | Verdict |
|---|---|
| `std::shared_mutex` | Not built: every reader writes one shared line |
| Sequence lock | Not built: a reader would follow pointers into a hash table that is being resized |
| 64 reader counters in each session | Not built: 4 KB for each session, 60 MB for 15,000 |
| One slot for each thread of the process, naming the lock that it holds | Chosen: one byte for each session |

The writer scans one slot for each thread that reads caches. The I/O thread is the only writer, so it reads without
the lock. A writer waits for a reader that was preempted inside the lock; other readers then yield to it.

Eviction drops the older half by insertion order. Recency of use would make readers write shared lines, and the
iteration order of the hash table would make the simulator nondeterministic.

## One walk for hits and misses

`PathWalk` is a state machine that stops when it needs a read. The calling thread runs it on the cache alone; the
I/O thread runs the same code and feeds it answers. A miss on a calling thread is therefore walked twice, which
is cheaper than a second implementation of Linux's rules.

Root needs no search check, so its walks take no ownership grants, and a chmod of an ancestor has none to revoke.

Calls that miss on one ancestor share a read if it leaves in the frame that was open when they began, or later.
Otherwise a call sends its own read at once. Waiting for the read in flight and then sharing the next one would
send fewer messages, but adds up to a round trip to every call.

## Measurements

A scripted server over loopback TLS, on a shared 32-core AMD EPYC virtual machine with a load average of 30 to 80.
Because of that load the rates are per CPU second of the measuring threads; wall-clock rates were up to 53% lower
on one thread, and lower still on eight. Not yet repeated on an idle machine.

| Case | Result |
|---|---|
| Stat by handle, reply copied through an optional and an expected | 10.2 to 13.8 M/s (9 runs) |
| Stat by handle, reply built in the caller's storage | 13.3 to 15.9 M/s (6 runs) |
| The same, sum of 8 threads on one session | 105 and 111 M/s |
| Stat by path of depth 6, not root | 2.5 to 4.4 M/s; 25 and 27 M/s on 8 threads |
| Asynchronous create by path of depth 7, 200 sessions, 10 calls in flight on each | 5.2 to 6.3 us of I/O thread time, TLS and system calls included |
| Session before it connects | 1.0 KB |

The clock is the largest item of the stat profile (20%). The create profile is flat, with no function above 4%.

## Continuing from the previous directory

A walk of depth 6 made 13 hash lookups. It now remembers the directory of its thread's previous walk, with the path prefix, the
credentials and a version that the cache renews whenever a directory's binding or ownership leaves it. A table of prefixes in
the session was not built, because readers would write shared memory.

| `fieldlock-cached-stat`, one pinned real-time thread on a busy machine, three alternating runs | Median (worst) |
|---|---|
| Before | 3.4 (3.3) M/s |
| One directory | 7.3 (5.9) M/s |
| Alternating directories, so that the prefix never matches | 3.0 (2.7) M/s |

An earlier 1.9 M/s was an unpinned thread on a busy machine. The writer of the lock now scans only the slots of threads that
have read that session; that gain was not measured.

## Which calls miss the cache

- Request only the groups that you need. Directory statistics are never cached, so `Groups::all` on a directory
  always sends a message.
- `Client::stat` allocates nothing on a hit without symlinks. Threads that share a `Client` do not contend.
- An absent name directly below a handle is a hit only with the directory's ownership, which root caches at its second lookup.
- Under a cached parent directory, a stat or a mutation by path takes one call. A change of attributes takes two
  if the inode is on another shard than its name.
- A busy shard lets clients cache only the files that are read repeatedly. In C++, `Stat::is_prefetch` announces a second read:
  the answer then stays cached until the shard has served about 3,000 further prefetches.
- In C++, `CallOptions::should_cache_result` makes a create or a change of attributes cache its inode for about 2 s. A stat that lacks only its `optional_groups` is a hit without them,
  and one with `reserves_names` delays changes of its names by up to 250 ms.
- One call resolves an uncached path and caches all its components. A symlink, `.`, `..` or the 129th name starts another.
  A stat needs no further call, and a mutation travels in the same message. It follows in a call
  of its own for `link`, `lock`, `unlock`, a rename between directories and a path that ends in a slash.
- A session keeps its lease for 31 s after its last call, and then empties its cache.
- The cache holds `max_cached_grant_count` names and inodes (default 65,536); 256 bytes of xattrs or symlink
  target count as one more. When it is full, the older half goes.
