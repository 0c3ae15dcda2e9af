# A model of file contents under faults

## Problem

The mount of 0.1.0 lost and misread contents in ways that its directed tests did not try. The new write path needed a check
that knows nothing of its design. This one was written before that code, and by someone else.

## Design

- **One sequential driver with an exact model** would miss every race, and a call on a paused mount would block it.
- **Chosen: six concurrent processes, and a check of the recorded history.** Each 8-byte cell names its write and its index
  in that write. For each read, a cell may show any operation that no closed or synced operation has definitely superseded before
  the open. Appends go to separate files, where the offset is unknown: each must appear once, whole and in order.
- A failed `truncate` or `rename` may apply at any later time, which weakens the checks of that inode for good. Replacing
  each file every few seconds limits that.
- An error counts as a violation unless a fault is near. With faults in a row that says little, so the first fifth of a run has none,
  `ENOENT` and `ESTALE` need a killed mount, and all mounts must read every file at the end.

## Results

ef3157b had 1 violation in 30 s on a local data directory (a torn append), and 305 behind NFS. The first run on the new write
path found an `EIO` on a file that was truncated and then replaced.

Faults were then planted in the new code, one at a time. Violations in 30 s:

| Planted fault | Seed 1 | Seed 2 |
|---|---|---|
| None | 0 | 0 |
| Appends go through the page cache, at the kernel's offset | 822 | 1,253 |
| A close sets the size that its mount last saw | 1,497 | 1,033 |
| The content file is not cut after a truncation, so the bytes return | 372 | 449 |
| A close publishes nothing, and no reader recovers the size | 13 | 42 |
| Live contents are deleted, and missing contents read as zeros | 2,593 | 1,229 |
| A replaced open file gives `ESTALE` | 27 | 26 |
| The copy after a lost lock omits the unpublished tail, and the writer reports nothing | **0** | **0** |

The last one, which is no fault of 0.1.0, also survived 90 s with 43 pauses. Every `open` publishes a paused
writer's tail, also the open of the next writer. The fault needs a second descriptor that was opened before the write, and no other open
for a whole lease, which seven busy files never give.

So the run now ends with four directed takeovers on files of their own (`takeover.py`). The same model judges their reads. The planted
fault gives 12 violations with each of the seeds 1 and 2: all three mounts miss the write in all four takeovers. They follow the random faults
instead of joining their cycle, which would have displaced some of them.

## NFS

The test machine's kernel has no NFS. Debian's User Mode Linux 6.1 has both the server and the client. Three `nosharecache`
mounts give three page and attribute caches. They share one NFS client id, so delegations are off. The guest has one CPU, and
completes about a quarter of the operations.

## More interfaces, and stricter errors

Each mount now has three workers. They also write through AIO and `io_uring`, punch holes, and change and check a mode. Two files are changed only under a file lock: one also through a mapping, and one at `SEEK_END`.
A mapped store without a lock would meet the documented limit on equal bytes, and a `read` into the mapping turns `SIGBUS` into an error. `allowed_errors.py` names the promise for each error that passes.
Three need no fault, but another mount's change: `ESTALE` for `io_uring`, a short append that took a quarter of a lease, and `EIO` for a read beside a truncation. The first runs found [short writes](bug-untraceable-overwrite-cut-short.md).

Behind NFS, two runs of 40 s broke no promise. Both reported that no paused write survived a takeover, as did release 0.3.0. Presumably those bytes stay in the paused mount's own NFS cache.
That line checks the run's coverage, and no promise.
