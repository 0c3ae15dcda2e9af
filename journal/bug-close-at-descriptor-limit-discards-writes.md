# Bug: At the descriptor limit, writes are discarded and calls hang

State: fixed; see the last section. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `close_at_descriptor_limit_discards_writes`

When the mount process is at its descriptor limit, close discards the writes that have returned.

- Observed: The mount process is at RLIMIT_NOFILE, because of other files. Two writes return. `2 s after 27 bytes, the cluster has 0`. Then
  `close returned EMFILE, and the file is b''`, although the bytes are in the content file.
- Repeats: 5 of 5 runs
- Control: passes (below the limit)
- Cause: From the code and the mount's diagnostic: ContentFile::flush_writes needs a new descriptor (src/mount/content_file.cc:82), and
  WriteLock::flush_writes (write_lock.cc:173) takes EMFILE for lost data. The background publication throws at write_lock.cc:314, so it
  never runs.
- Same mistake elsewhere: Recalls go unanswered for the same reason, and the flush after each 16 MiB discards too (from the code).
- Found by an independent test of the mount's contents, by a model that wrote none of the code.

## `idle_threads_keep_descriptors`

After one burst of concurrent calls, a mount's idle threads keep descriptors for good, and a single copy fails with EMFILE.

- Observed: With RLIMIT_NOFILE 128, 400 processes call mkdir and rmdir while the servers pause three times. After they have exited: `the
  idle mount has 127 descriptors, 113 in /proc`, and `10 of 10 copies failed: {'EMFILE'}`. With a hard limit far above 1,024 times the five
  or so files of a thread, it is harmless.
- Repeats: 5 of 5 runs (3 of 5 with a limit of 256)
- Control: passes (20 processes)
- Cause: Confirmed from /proc/PID/fd: each of up to 1,024 request threads keeps its thread_local ThreadFile descriptors
  (src/mount/caller_state.cc:46-70), and idle threads never end (request_loop.cc run_thread).
- Same mistake elsewhere: It leads to close_at_descriptor_limit_discards_writes.
- Found by an independent test of the mount's contents, by a model that wrote none of the code.

## `flock_hangs_at_descriptor_limit`

With the mount process at its descriptor limit, its first blocking flock of an unlocked file never returns.

- Observed, with RLIMIT_NOFILE 256 and a timeout of 3 s: `flock of an unlocked file still waited after 30 s`. Nothing is logged. After 19 closes, a new call succeeds.
- Repeats: 4 of 4. Control (100 open files): PASS.
- Cause (by reading; the control agrees): the lock session connects at its first call, which fails with EMFILE and is retried. `set_lock`
  (src/mount/lock_operations.cc:131) gives a waiting call no timeout, even before any server has answered.
- Same mistake elsewhere (guess): any reconnection of the mount at that limit.
- Found by an independent test of the mount's recorded and suspected faults, by a model that wrote none of the code.

## Fix

`close_at_descriptor_limit_discards_writes`: at the limit, a flush syncs in place of closing a duplicate, a name is made durable by
`syncfs`, and the contents keep their descriptor.

`idle_threads_keep_descriptors`: a file of `/proc` is closed after each use, which costs an `open` for each permission check of a directory.
The scripts are the tests.

`flock_hangs_at_descriptor_limit`: content files get `EMFILE` instead of one of the highest 64 descriptor numbers, or the highest eighth. So every
connection and reconnection finds a descriptor, unless the limit is lowered below the current use. It costs that many open files, and a
`getrlimit` for each open. The script is the test. A timeout would have failed blocking locks in every long outage, and connecting the lock
session at the start would not have covered a reconnection.
