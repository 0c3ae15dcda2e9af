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

## Measurements

100,000 files, three servers, one run each at a load average of 50 on 32 cores. **An idle machine was not measured**, so the target of 25 s is not shown;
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
