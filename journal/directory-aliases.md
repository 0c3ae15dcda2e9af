# Directory aliases, and the mount's CPU time

## Problem

One mount published 166 files/s into a directory, and 14 on separate machines, while the servers were half idle. The kernel holds the directory's lock from a name's lookup until the
commit's reply. A prototype had shown 4 to 11 times from further kernel inodes of one directory. [The design](../docs/design/aliases.md) follows it, with these changes.

| Question | Options | Choice |
|---|---|---|
| How a call reaches the alias | Rewrite the path, as the prototype did; or open the alias with `O_PATH` first | The descriptor. A rename then walks its directory once, which saves 21 requests. A failed open proves that nothing changed. And `st_ino` identifies a real alias, where ZFS or another FUSE file system could hold a planted name of 256 bytes. It costs five cheap system calls |
| How the mount maps it | Replace the node id in each request; or keep it, and replace it in each call to the cluster | The latter. The tables of the kernel's dentries then stay true, so a mount without `open_by_handle_at` can still reach a file by its cached path |
| Its attributes | Mode 0777 for ever, and leave the checks to the cluster; or the directory's, uncached | The directory's. The former would save about 5 of 53 requests, but root without capabilities could write anywhere |
| Mount points beneath the directory | Refuse every name that was looked up by its own path; or read the caller's `mountinfo` for those | The latter. `rm` and `rsync` stat a name first, and would never have used an alias |
| Invalid pointers | Dereference them; or test each page with `rt_sigprocmask` | The test. pjdfstest expects `EFAULT` |
| Where the library is | A `memfd`, named through `/proc`; or a file | A file. A descriptor ends with its holder, and another uid cannot open it |

Under `fieldlock run`, pjdfstest passed 8,798 of 8,798, and so did both random differential tests and the fault model. Of the 2,742 enumerated cases, 18 differed, as the one that was
repeated did without aliases: a `fallocate` within the size changed no time and no mode. Programs built with AddressSanitizer and ThreadSanitizer of GCC and Clang, and with MemorySanitizer, used aliases.
A static and a setuid program ran unchanged.

## What limits it now

A file at depth 6 takes **53 requests**: 40 without a rename, and 65 with one. Of each 21 for the path, a third are lookups, a third permission checks, and a third the
[ACL](posix-acls.md#the-kernels-further-request). I had expected locks in the mount to be next. But a request costs about 42 µs in a flat profile: the caller's wake-up is a fifth, and its stack a sixth.

These are single runs of 4 s at saturation under `fieldlock run`, on 32 idle cores with 16 servers and a directory store. Mounts and their callers keep to 12 cores, which they share with the generator.

| Change, by itself | One mount, 64 processes | 16 mounts |
|---|---|---|
| None: 8 readers, which poll | 1,685 | 3,193 |
| No polling | 1,589 | 3,396 |
| On all 32 cores | 1,197 | 2,667 |
| That, with 4 readers; with 16 | 912; 1,615 | |
| That, with the disks in memory | 1,786 | 2,956 |
| That, with 3 servers | 1,426 | |

So 16 mounts use up their 12 cores: 2.1 ms for each file in the readers, and 1.4 ms in the callers and the I/O threads, the generator's included. My guess that further cores would help was wrong,
probably because the servers' real-time threads preempt the readers there. One mount follows its count of readers, so the limit is now 16.

Only fewer requests can reach 3,000 and 8,000 files/s. These ways were considered, and not built:

| Way | Saves | Why not |
|---|---|---|
| The kernel caches unchanged directories | 32 requests | It needs two more assumptions on timing, so it could only be an option |
| The mount resolves a whole path in one request | 30 requests | It would bypass submounts, symlinks and security modules |
| The library keeps the alias open between calls | 32 requests | It would miss a rename or a chmod of an ancestor |
| `ENOENT` for a lookup beneath an alias, without asking | A round trip of each call | A request does not show that an exclusive create follows |

A job that works by relative paths in its output directory avoids the walk.

## Against 0.4.1

Three alternating runs of 012c45f1 and ff1b599d on that machine, with `PRELOAD=100000 scripts/measure-mounts`, in files/s at saturation. The host took 2 to 13 cores in the first run of each, except at 10 ms. No run had a violation.

| Mounts and arguments | 0.4.1 | Without `fieldlock run` | Under it | Under it, with MinIO |
|---|---|---|---|---|
| One: `1:600:6`, and `1:6000:6:64` under it | 123; 157; 160 | 33; 227; 217 | 439; 1,939; 1,988 | 662; 1,326; 1,399 |
| 16: `16:6000:6`, and `16:12000:6` | 842; 1,502; 1,317 | 378; 2,308; 2,200 | 2,310; 3,514; 3,693 | 2,189; 3,084; 3,329 |
| `ROUND_TRIP_MS=10 RENAME_ALL=1`: `1:60:8`, and `1:400:8` | Not run | 32; 34; 34 | 216; 227; 234 | Not run |

The targets under `fieldlock run` are 3,000, 8,000 and 250, so all three are missed. At 10 ms a job takes 87 ms, where its five round trips explain about 60. With a round trip of 200 ms, the median create and
rename each took nearly three instead of two. The likely cause is the directory's chmod in each second, after which its permission checks miss the cache. That was not confirmed.

## Polling

On separate machines, 20 mounts shared 8 cores at 50 files/s each. They took 3.9 ms for each file, and about a third of the readers' samples were empty reads of `/dev/fuse`. One such mount on a loaded
machine took 4.1 ms with polling and 3.1 without.

- A reader now polls only while that mostly finds work, and predicts that separately after a reply and after a call to the cluster. By itself that gave 3.1 and 3.4 ms, against 2.5 and 2.8 without any polling.
- A mount with under 10,000 requests/s also neither polls nor adds readers early, unless under a quarter of the cores are busy. The local runs were too disturbed to measure this by itself.

## S3

16 mounts had published only 380 of 1,000 offered files/s on MinIO. In 5 s of such a run, the servers wrote 401 packs of about two files, and **hedged 336 of them**, because a PUT outlasted the
fixed 200 ms. Each PUT took MinIO about 7 ms of CPU, 10 `mkdir` calls and 4 renames. So overload nearly doubled the load. The HTTP client, which I suspected first, was not involved.
Once packs and hedges followed the store's latency, `STORE=s3 FAULTS=1 PRELOAD=100000 scripts/measure-mounts 16:1000:40` published 972 files/s, in one run. Only the killed mount's calls failed.

The first read-back from a distributed MinIO never ended: 6,400 readers took the files in the order of their indexes, and so read the same packs at once. The generator now shuffles them, and uses 40 readers.
A read of 6 KB from a pack of 400 KB still moves the whole pack. These are CPU times on a loaded machine:

| Service | PUT | GET | Bytes for that GET |
|---|---|---|---|
| One MinIO server | 8.3 ms | 1.5 ms | 7 KB |
| Six, mirrored in pairs | 15.6 ms | 3.7 ms | 330 KB |
| SeaweedFS 4.18 | 13.9 ms, 3.5 of them in its one filer | 3.2 ms, 0.5 of them there | 14 KB |

That filer would bound a run at about 2,300 PUTs and 16,000 GETs a second, and its first conditional PUT of an existing name hung for 15 s. Commit 415e07c3 has that variant, and the next reverts it.

## Where the library is

It appends to `LD_PRELOAD` and `ASAN_OPTIONS`. The library is `PREFIX/lib/fieldlock/libfieldlock-aliases.so`. An executable that was copied alone writes it to the first usable
of `$XDG_CACHE_HOME/fieldlock`, `/var/cache/fieldlock` (root), `~/.cache/fieldlock` and `fieldlock-UID` in `$TMPDIR` or `/tmp`. Do not export a path in `/tmp` to another node, where another user could own it.
