# Bug: Waits are too long, spread to other files, or ignore signals

State: fixed, but for one case; see the last section. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `dead_writer_delays_two_leases`

A dead mount delays the next writer of a file by two leases.

- Observed: After A dies with 4 unpublished bytes, `echo >> file` on B takes two leases: `open took 1.54 s, and the whole append 3.08 s`.
- Repeats: 5 of 5 runs
- Control: passes (A's bytes are published first): 1.59 s
- Cause: From the code: the open waits one lease for a publication (src/mount/writer_recovery.cc:75) but starts no recall, so the write's
  recall waits a second one (write_barrier.cc:65).
- Same mistake elsewhere: ftruncate to a size above 0 (open_file.cc truncate_file).
- Found by an independent test of the mount's contents, by a model that wrote none of the code.

## `takeover_copy_ignores_signals`

Neither SIGKILL nor the timeout ends a write that waits for the copy after a lost write lock.

- Observed, with a copy slowed to 10 s by strace: `the writer exited 7.8 s after SIGKILL; the write returned 1 after 11.8 s, with a timeout of 4 s`.
- Without strace, with a file of 1,000 MiB on this machine, the writer exited 0.6 s after SIGKILL (1 run).
- Repeats: 4 of 4. Control (the dead mount had closed its files): PASS.
- Cause (by reading): `copy_generation` (src/mount/writer_recovery.cc:27) runs in the request's thread, `copy_sparse_file` never calls
  `is_request_ending`, and lines 43 and 50 add the copy's duration to the deadline.
- Found by an independent test of the mount's recorded and suspected faults, by a model that wrote none of the code.

## `blocked_releases_stall_reads`

Closes of one file whose writer waits block the reads of unrelated files on that mount.

- Observed, with a lease of 6 s: a reader closes 16 descriptors of the contended file. `the unrelated read took 5.75 s, beside a write of 6.06 s`.
- Repeats: 4 of 4. Control (no closes): 0.01 s, PASS.
- Cause: each release waits for the file's mutex (`OpenFile::remove_handle`, src/mount/open_file.cc:72) before its reply. Releases and readahead are
  background requests, and the mount leaves the kernel's `max_background` at 12. Confirmed by the threshold: 11 closes PASS, and 12 FAIL.
- Same mistake elsewhere (guess): readahead or write-back of that file fills the queue too; a takeover's copy makes the stall unbounded; the release of
  an unrelated `flock` at close waits in the same queue.
- Found by an independent test of the mount's recorded and suspected faults, by a model that wrote none of the code.

## `stat_waits_for_unrelated_chmod`

A stat of one file waits for a paused client that holds only another file's grant.

- Observed, with a lease of 6 s: B caches `held` and is paused. A thread on A truncates `unrelated`, and then calls chmod on `held`.
  Another process's stat of `unrelated` on A waits too: `the stat of another file took 5.54 s, and the chmod 6.04 s`. With the default lease: 1.3 s.
- Repeats: 3 of 3. Control (another thread made the truncation): PASS.
- Cause (by reading; the control agrees): `node.truncation` keeps the truncating thread's id until the next getattr, however late.
  `reply_with_file_attributes` (lookup_operations.cc) then polls while `is_in_setattr(thread_id)`, which matches **any** `fuse_do_setattr` in
  /proc/TID/stack: of another file, or of another mount. Each `open` sends that getattr too.
- Same mistake elsewhere (guess): if that chmod waits for an unavailable shard, the stat of a healthy file fails with EAGAIN after the timeout.
- Found by an independent test of programs on mounts, by a model that wrote none of the code.

## Fixed so far

`stat_waits_for_unrelated_chmod`: a thread's next setattr erases the record of its truncation. The test is
`MountInode.AStatWaitsForNoChangeOfAnotherFile`.

`dead_writer_delays_two_leases`: the authority remembers when the latest request for a publication arrived. If it is still unanswered, its age counts towards
the recall. A quarter of a lease always remains, because another client's grant may have kept the request from the writer. The test is
`WriteLock.AReadersWaitForADeadWriterCountsTowardsItsRecall`. A recall by the reader itself was rejected: it would take the lock from every live writer.

`takeover_copy_ignores_signals`: the copy runs in its own thread (`GenerationReplacer`). The request ends at its timeout or a fatal signal, and the
monitor of write locks completes the switch. Abandoning the copy would leave a large file unwritable for good. The cost is `EAGAIN` for writes during a long
copy; a writeback still waits, because nothing would repeat it. The test is `takeover_copy_outlasts_timeout`.

`blocked_releases_stall_reads`: a release gets its reply before it waits for the file. The test is `MountInode.AReadWaitsForNoCloseOfAnotherFile`.
Twelve readaheads of the waiting file still fill that queue. A `max_background` of 512 was tried, and taken back after reading the writeback path: it only moves the limit, and a large `msync` would
queue 512 MiB for the file's mutex. On a slow data directory those writebacks would time out, and lose their stores.

The quarter of a lease stays. Without it, a live writer from which a grant has kept the request would lose its unpublished writes.
