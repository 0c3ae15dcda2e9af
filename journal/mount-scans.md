# Scans through a mount

## Problem

`ls -l` of 100,000 uncached files took 97 s in 0.1.0. Each file waited for one round trip for its lookup, and another for its `security.selinux` xattr.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| `READDIRPLUS` with timeouts in the kernel | The kernel would answer while the mount is paused, which breaks P2 |
| Answer lookups from a listing with attributes | Those values have no grant, and predate the `stat` |
| Prefetch a whole directory when it is listed | Plain `ls` would pay for it, and 100,000 files exceed every cache on the way |
| **Predict the next lookups, and stat them into the library's cache** | Chosen. No answer depends on a prediction, so P2 is that of the cache |

A `security.` or `system.` xattr of an inode without xattrs is answered from the cached count.

## Wrong guesses

Both showed only at the full size, in the servers' count of stats.

- A prefetch would be granted. A shard grants 500 first reads a second, and none once its table is nearly full, so `ls -l` made 2.6 calls for each
  file and had not ended after 150 s. Prefetches now bypass that policy, and have their own quarter of the table and a faster sweep.
- Predicting in every plausible order would be harmless. `du` visits by inode number, which partly agrees with the order of names. Files were
  prefetched by name, evicted, and never predicted again: 3 calls for each file, and 71 s. Now only the longest run predicts, and predictions expire.

## Prefetching alone

100,000 files, three servers, one run each at a load average of 50 on 32 cores. On an idle machine with 16 servers, `ls -l big` took 46.6 and 45.6 s.
`scripts/measure-scans` runs these commands.

| Command | Time | Calls to the cluster for each file |
|---|---|---|
| `du -a big` | 22 s | 1.0 |
| `cd big && ls -l` | 35 s | 1.0 |
| `ls -l big` | 65 s | 1.0 |

Without prefetching, 20,000 files took 23, 47 and 55 s, at a load average of 110.

The kernel's requests remain: six for each file in `ls -l`, and four more for each further component of the path. They took about 60 µs each here.
Keeping `/proc/TID/stack` open between permission checks saves two system calls in each, but the gain was below the noise: a cached stat took
224 and 231 µs before, and 145 and 220 µs after. Removing those requests needs an attribute timeout in the kernel.

## Fewer and cheaper requests

| Change | Gain alone |
|---|---|
| `security.selinux` gives `EOPNOTSUPP` (b32f126), so `ls -l` stops walking each path a second time | Five requests for each file instead of ten. Not timed alone |
| Colocation (a1a3a07): one reader runs on a single caller's core, so no request wakes an idle core | A cached `stat` takes half the time |
| A stall must last 200 µs more before it ends a colocation (e577fda) | A fifth of the time of a copied file |

The last two were measured with the calls that `micromamba` makes for a file at depth 6: a `stat` of the directory, three of the absent name, `open`,
`fchmod`, `write` and `close`. These are means in µs, from three alternating runs of 200 files with three servers on a quiet machine.
The first row is a mount without `CAP_SYS_NICE`.

| Mount | Cached `stat`, depth 2 | A copied file | `unlink` |
|---|---|---|---|
| No colocation | 185, 206, 197 | 9,318, 9,787, 9,428 | 2,177, 2,351, 1,980 |
| Colocation | 92, 95, 97 | 9,668, 7,773, 9,622 | 2,403, 1,979, 2,543 |
| **With confirmed stalls** | 98, 93, 95 | 7,704, 6,628, 7,348 | 1,713, 1,636, 1,815 |

So colocation at first gained little in a program that changes anything. A commit takes about as long as the supervisor's interval, and the
supervisor took a reader that had just woken for a starved one. It ended 70 to 92 colocations in each run, and now ends 2 or 3.

A cached `stat` had taken twice the time of 0.1.0's since the [permission checks](mount-kernel-state.md#permissions) added two requests. Under load,
alternating runs now gave 100, 106 and 109 µs, against 98, 95 and 96. Several concurrent callers get no colocation, and still pay for those requests.
On a busy machine other threads starve the reader, and the gain shrinks.

## With the content store and ACLs

The target fell to 4 s for 100,000 files, which is 40 µs for each. **It is not met, and nothing was built for it.** An idle machine took 10.2 s with five requests for each file, so 20 µs for each request.
`ls -l` within the directory now makes six: two checks of the directory, two lookups, a getattr and the ACL's getxattr. The mount sent 12,021 replies for 2,000 files, but made only 414 sends to the servers,
so a listing with attributes would save little. In a profile at a load average of 65, replies took 23% of the mount's samples, reads of requests 12%, and opening and reading the caller's stack up to 16%.
All `execute_async` calls together took 10%. So even a mount without any work of its own would miss the target: only fewer requests can reach it.

| Option | Requests for each file | Why it was not built |
|---|---|---|
| The kernel caches directories | 4 | By projection 8 s, and it needs two assumptions on timing |
| A short attribute timeout in a lookup's reply | 5 | An `fstat` could then use it while the mount is paused |
| `EOPNOTSUPP` for ACLs while the cluster has none | 3 | The kernel's permission checks send the same request, and would fail |
| `fieldlock run` sends a `stat` as one `ioctl` on the directory | 2 | It would repeat the kernel's permission checks, mount points and id mappings. It is the only safe way near the target |
| `READDIRPLUS` with timeouts | 1 | It gives stale answers after a pause |

A `stat` no longer waits for a writer on another mount, because it reports the last publication. `ls -l` of 200 logs, to each of which another mount appended ten times a second, took 0.60 s and then 0.17 and 0.18 s.
It had taken 1.6 to 6 s. Those are single runs of a build with `-O1`, on three servers at a load average of 62, where 200 idle files took 0.65 and 0.42 s. So the target of 0.3 s needs a run on an idle machine.

## Tools

[performance.md](figures-0.2-to-0.4.md#scans-and-tools) has the comparison. The largest losses against the local disk are the environment's creation and
`rm -r`, and the confirmed stall came from profiling them. The servers' counters show what remains for each file:

| Command | Commits | Other round trips |
|---|---|---|
| `micromamba create` | Create, chmod and the size | The directory's statistics, two lookups of the absent name, and the recall of the grant that the second got |
| `rm -r` | Unlink | The recall of the five grants that the prefetch got |

A commit took 1.1 ms, a round trip 0.3 ms, and each walk of the path 0.4 ms. In `ls -l`, the reader spends 36% of its samples on the return from
its reply, where it switches to the caller, and 19% reading `/proc/TID/stack`. None of these was built:

| Option | Why not |
|---|---|
| Reply before the commit | It breaks the promise that a returned change is durable |
| A mutation returns its session's own grants | It would save about a sixth of an `unlink`, by projection, and changes the grant protocol |
| Read `/proc/TID/syscall` instead of the stack | It cannot decide within a `stat`, which is most of these calls |

The first comparison was unfair. The local disk got hard links, whose bytecode stayed valid, while the mounts got copies and, under an inherited
`PYTHONDONTWRITEBYTECODE`, compiled every module in both imports. It showed as a second import no faster than the first: 2.4 against 2.2 s.

The runs vary with the machine's other work: `rm -r` took 26 and 39 s at a load average above 10, and 13 s at 3. `ceph-fuse` won one of the three
second imports, with 0.9 s against 1.5.
