# The kernel's pages and size under the content lease

[The last section](#details-as-built) has today's rules. This file records how they differ from those of a prototype with two mounts in one process, and why.

## Problem

Most known ways to lose data were in the mount, which promised local semantics for a page cache that it did not lock. A prototype had shown that every descriptor can stay cached if the pages and `i_size` are under
a lease. Direct handles and passthrough had failed there. An earlier port of it to the product was discarded, because it lost a mapped store after a whole-page `pwrite` in 1 of 8 runs under load.

## The lost store

The prototype had one reader of `/dev/fuse`, and the product has up to eight. The kernel unlocks a whole page before it sends the WRITE. A mapping can then store into the page, and its writeback can reach a handler
before the WRITE, whose older bytes then replace it. That was only suspected, so it was tested first, behind a harness with three readers that delays one request in 64 by 100 µs.

| `stores_after_page_writes` | Runs that lost a store |
|---|---|
| The prototype's scenario, without an order | 0 of 12. It starts no writeback itself, so it seldom reaches the window |
| With a `sync_file_range` after the store, without an order | 2 of 12 |
| The same with `WriteOrder` | 0 of 7, and none in the runs on real mounts below |

| Option | Verdict |
|---|---|
| One mutex from the `read` of `/dev/fuse` to the buffer | It serializes all requests, and a WRITE may wait for the lease or for buffer space |
| Remember each page's latest writeback, and skip those bytes of an older WRITE | A writeback ends at the file's size. If it precedes the WRITE that extends the file, its stores are dropped |
| **A writeback waits for the earlier WRITEs of its file** | Chosen. It needs to know what other threads are still reading, which costs two atomic operations for each request |

The same problem hits the barrier that ends a recall: another thread may still hold a writeback that preceded it.

## Who holds the inode lock

A restoration truncates pages, so it must not overlap a write call. The prototype held the inode lock for it. But `SEEK_END` and a read at the end send the same GETATTR, and only the first holds that lock. So it guessed after
20 ms. And a writer with the lock could wait for a page whose fill waited for the restoration, so after 50 ms it served the padding. Under load, both timeouts would give silent zeros.

The prototype delayed the request for `security.capability` only as a safeguard. Here each write call takes the lease and restores the size in that request. No call then copies a byte while the size is inexact, and a
restoration needs no lock. That removed both guesses. It also removed the `EIO` after a store into a page that a write had created without the lease.

One timeout of that kind remains. The end of a `chmod` cannot be observed, and its reply sets `i_size`. A restoration waits for a probe of the lock, or for 1 s, and a later fill or `stat` corrects the size if that was too short.

The prototype also had to delay remote opens while a writer waited for an upgrade. Here a reader elsewhere only makes the holder publish, so a mount with a writer has either the exclusive lease or the sentinel.

## The sentinel

With a sentinel of 2^62, a finite `ulimit -f` killed an appender. The prototype therefore set none for `O_WRONLY | O_APPEND`, and an `RWF_NOAPPEND` write at the outdated size then appended. The old mount handles both cases, by
reading the caller's system call from `/proc`.

| Option | `RWF_NOAPPEND` at the outdated size | Append under `ulimit -f` | `RWF_APPEND` through `io_uring` |
|---|---|---|---|
| The old mount | Right | Right | `ESTALE` |
| 2^62, except for appenders | Appends | `SIGXFSZ` with `O_RDWR` or `RWF_APPEND` | Right |
| Hold the inode lock while the lease is elsewhere | A writer would block without a request, so the mount would never ask for the lease | | |
| **Always a sentinel: near the size for appenders, and below the limit that `prlimit` reports** | Right | Right | Right |

The price is a sentinel at which a program could write. It is random and odd, so an appender's `RWF_NOAPPEND` write up to 72 KiB beyond the end hits it with a chance of 1 in 32,768 at most, and only as its first write under a new lease.
`prlimit` is the only look at a caller besides `ExtensionGuard`'s, and decides no offset.

## Three commits for a new file

The lease could end with the publication at `close`. But FLUSH is not the last use of a descriptor: a copy or a mapping can still write. The mount would have neither the lease nor a sentinel, and a `pwrite` at the old size would be ambiguous
once another mount has extended the file. A sentinel at each FLUSH needs the inode lock, and so an own descriptor. The lease therefore ends at RELEASE, in a third commit for which no program waits. Its cost was not measured.

## Bugs and wrong guesses

| Bug | Found by | Fix |
|---|---|---|
| A fill waited for the size of a growing `ftruncate`. Linux 7.3 locks the last page before it raises `i_size`, so the two deadlocked | `stores_beside_truncations` | A growth adds only zeros, so its fills need not wait |
| A restoration skipped recording the sentinel because a probe held the inode lock at its start. The probe ended, an append took the sentinel as its position, and was then written there | A unit test with a fake kernel, by accident | Record it at the restoration's end |
| A reader skipped its refresh beside a local writer, since the exclusive lease would follow. If that writer closed first, the reader kept an old version | Reading | Always refresh |
| A restoration waited for the fill of the last page. That found its version replaced and waited for the recall, which waited for the restoration. The harness's pinned versions never vanished, and no scenario evicts pages beside truncations so often | `unprivileged_mount_reads_zeros --control` | Read the last page before the restoration |
| libfuse never frees the answer to a retrieval that it has not sent | Reading | The answer does not reach it |

## The zeroing writeback

The test at the mount's start reports the fault on Linux 7.2.7, and not on 6.1.176, 6.12.113 or this machine's 7.3.0, whose protocol version would suggest it. It took 77 ms on a loaded host.
On 7.2.7, `extensions_beside_writebacks` and `stores_beside_appends` failed 6 of 6 runs without `ExtensionGuard`, and 0 of 12 with it.

Removing the page at every extension would also protect a descriptor's first store. But the writer refers to that page, so no eviction succeeds, and a reader that follows the file could get zeros. So the page is removed only once a writeback
has shown a mapping, as in the old mount.

## Results

The 42 scenarios of the first two rows of [the design's table](../docs/design/page-cache.md) ran on both paths, on Linux 7.3.0, beside a load of about 70 on 32 cores. They failed as follows.

| Scenario | Release 0.4.1, 2 runs | With a content store |
|---|---|---|
| `page_retention` | 2: an open drops the pages | None |
| `appends_by_flag`, `disjoint_writes` | 2 each: `ESTALE` for `io_uring` | None |
| `copytruncate_beside_local_appender` | 1: `EIO` from `sendfile` | None |
| The other 38 | None | None |

Each of the 60 tests of `page_scenario_test` passed 16 runs, 8 at a time, beside a load of 90 to 140. The first version of `paused_mapping` failed, and was wrong: it expected `SIGBUS` from a page that another descriptor had filled again.

On User Mode Linux 6.1.176, 6.12.113 and 7.2.7, 54 scenarios passed once each. Those runs used `CachedFile` and the real kernel behind the harness, whose lease and store are in memory.

## Not done

- A last page that is mapped cannot be evicted, so a concurrent `read` can still return its padding. Unmapping it first needs an invalidation, which is what detaches it.
- `O_DIRECT` reads into a shared mapping pin its pages, and no request shows that.
- No kernel with full preemption, memory pressure or large folios was run.

## An append that outlasts a recall

An independent test, by a model, paused a caller for over 5 s between two requests of one append. The recall stopped waiting for the inode lock, and the second request was then moved behind another mount's bytes, without an error.
Such a request now fails, so the call is short. A call that has sent no request yet is still moved whole.

## Details as built

[The manual](../docs/design/page-cache.md) has the overview.

### Rules

A **fill** is a READ for the page cache. A **restoration** sets `i_size` to the file's true size.

1. **Pages need the lease.** It is exclusive while a writable descriptor is open, because a mapping dirties pages without a request. A mount with only readers pins one version, until an `open`, a
   `stat`, a file lock or a read at the end finds a newer one. The exclusive lease ends at the RELEASE of the last writable descriptor, and its clean pages stay.
2. **A recall takes the inode lock**, by an `lseek` on the mount's own descriptor that it leaves unanswered. Every write call has then ended, so an append that the kernel splits stays whole.
3. **A mount with a writable descriptor then sets a sentinel** as `i_size`. The kernel takes an append's position from `i_size`, and a WRITE shows neither `RWF_APPEND` nor `RWF_NOAPPEND`. A write at
   the sentinel is an append, and is moved to the true end. Any other write stays at its offset.
4. **A write call waits for the lease and a restoration before it copies a byte.** Each one first asks for the xattr `security.capability`, and the mount delays that reply.
5. **No caller's GETATTR or LOOKUP changes `i_size`.** The kernel would truncate pages at an unknown later time. A lookup returns the kernel's own value. The reply to a `stat` has the true one, and an
   invalidation of the attributes makes the kernel discard it. Only the mount's own `statx` restores the size. By rule 4, that needs no inode lock. It can wait for a fill of the last page, so a mount with readers first reads that page.
6. **A fill waits for the exact `i_size`**, unless it lies wholly inside the file. It is padded, since a short reply would lower `i_size`.
7. **A partial last page is evicted before it is invalidated.** A read takes its page first and `i_size` afterwards, so it could return the padding of a detached page. `POSIX_FADV_DONTNEED` fails
   while a reader has the page, and is repeated until the mount's own `sendfile` causes a fill.
8. **Writes and writebacks take effect in the kernel's order.** The kernel unlocks a page before it sends the WRITE, so a writeback with newer bytes can follow at once, on another thread. A writeback waits
   until each earlier WRITE of its file is in the buffer, including those that a thread is still reading from `/dev/fuse`.
9. **The first recall after a CREATE takes the directory's lock**, because the kernel always applies the size in that reply.

### Values of the sentinel

| The mount's descriptors | Sentinel | Why |
|---|---|---|
| All are `O_WRONLY \| O_APPEND` | A random odd value up to 72 KiB beyond the size | The file position after the append stays plausible |
| A writer has a finite `RLIMIT_FSIZE` | A random odd value in the third quarter between the size and that limit | A write beyond the limit raises `SIGXFSZ` before any request |
| Otherwise | Above 2^62 | It limits no read and no mapping, so a mapping follows growth elsewhere |

The mount reads the limit with `prlimit`, of each opener and of the latest writer. `stat` and `SEEK_END` never return a sentinel.

### Steps of a recall

1. Requests that already waited for the lease finish, for at most 1 s. A new grant lasts at least 2 ms.
2. The mount takes the inode lock, and serves requests until it has it.
3. It holds back fills, starts the writeback of all pages, evicts the last page and invalidates the rest, on another thread.
4. A fill that arrives meanwhile proves that its old page is gone, and may block the invalidation. So the mount abandons that, and starts another without the page.
5. An empty `FUSE_NOTIFY_RETRIEVE` passes through the kernel's queue behind all writebacks. Before Linux 6.16, an invalidation does not wait for them.
6. The mount sets the sentinel, and the file logic publishes the buffer and releases the lease.

An `O_DIRECT` write, a moved append and a punched hole first remove their own pages in the same way.

### The guard against the zeroing writeback

On some kernels from Linux 6.17, such as 7.2, the writeback of the last page zeroes it beyond `i_size`, which a write call raises only at its end. So a mapping's writeback can zero the bytes of a running write.
At its start, a mount provokes that on a private FUSE mount. Without `CAP_SYS_ADMIN`, it assumes the fault from Linux 6.16 on.

Only where it exists, `ExtensionGuard` protects each write that extends a valid last page while an `O_RDWR` descriptor is open. If that page was written back during the call and the request has zeros,
it reads the bytes from the caller's memory, or fails the write with `EIO`. It then removes the page, whose next fill waits for the end of the call.

### Causes of the silent limits

| Case | Cause |
|---|---|
| The file position after the first append under a new lease is wrong, by up to 2^62 | `generic_write_checks` takes it from `i_size` before any request |
| A read can return the zeros after the old end of a file that grows elsewhere, if its last page is mapped or in a pipe, or if the reader stalls for 1 s | `filemap_read` reads `i_size` after it takes the page, and no eviction removes such a page |
| An `O_DIRECT` read into a shared mapping is lost if another mount writes the mapped file during it | `invalidate_inode_pages2` detaches a pinned page |
| A mount that is paused beyond its lease shows old bytes until it resumes | Cached reads send no request |
| With the zeroing writeback, a descriptor's first mapped store can zero a concurrent write that extends the same page | The mount learns of a mapping only from its first writeback |
| A write at an explicit offset that equals a sentinel below 2^62 is taken for an append. If the file has outgrown such a sentinel, a local reader can briefly see an append's bytes there | A WRITE does not show the call's flags |

### Tests

`page_cache_test` drives one file against a fake kernel and lease, with a clock that only the test advances. `page_scenario_test` runs processes on two real mounts against a model in shared memory, and
SQLite and LMDB. `FIELDLOCK_SCENARIO_MS=10000` lengthens its scenarios. One also runs on any two directories, which may be the same:

```sh
build/release/bin/page-scenario                                       # Lists the scenarios
build/release/bin/page-scenario tail_of_appender /mnt/a/empty /mnt/b/empty 10000 0
```
