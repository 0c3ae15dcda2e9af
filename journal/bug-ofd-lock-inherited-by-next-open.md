# Bug: File locks outlive their close, report a false deadlock, or starve

State: open. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `ofd_lock_inherited_by_next_open`

An OFD lock outlives the close of its only descriptor, because the next open of the file takes it over.

- Observed, with no fault: `open; F_OFD_SETLKW byte 100; close; open; F_OFD_SETLKW byte 1`. Byte 100 then stays locked against another mount
  for as long as the second descriptor is open: `64 of 5207 OFD locks were still held 3 s after their close`.
  It also occurs with read locks through O_RDONLY (8 of 2,079). One process alone gave 0 of 500; the script uses 16, with a file each.
- Repeats: 3 of 3 runs (about 1% of the rounds). Control (F_UNLCK before the close): PASS.
- Cause (by reading): the owner id of an OFD lock derives from the address of the kernel's `struct file`, which the next open reuses. If its
  SETLK is handled before the old RELEASE, the owner has both handles, and `remove_handle` (lock_owners.cc:27) sends no unlock.
  The guard for this exists but is dead: **`LockOwners::record_close` has no caller** (grep), so `close_time` stays at `min()` and
  `is_release_expected` (lock_operations.cc, `set_lock`) is always false. `close_file_locks` should call it.
- Same mistake elsewhere: `handle_getlk` has no such guard either (by reading). `flock` uses the handle as its owner and is not affected.
- Found by an independent test of programs on mounts, by a model that wrote none of the code.

## `false_edeadlk_after_eintr`

F_SETLKW reports EDEADLK for a cycle through a wait that has already returned EINTR.

- Observed: P1 on A holds byte 1, and gives up its wait for byte 2 by a timer (the usual lock timeout). After that call has returned, P2 on B, which holds
  byte 2, waits for byte 1: `returned {'EDEADLOCK': 28, 'ok': 12} (local file system: {'ok': 40})`. Two other processes on A lock bytes of their own.
- Repeats: 3 of 3 runs, 76 of 120 rounds. Control (P2 waits 0.5 s first): PASS.
- Cause (by reading; the control agrees): `FileLockClient::cancel_wait` ends the call at once, and `LockLease::end_wait` (lock_lease.cc) only queues the
  cancellation for the next batch, behind the one in flight. Until then `FileLockTable::would_deadlock` still counts that waiter.
- Same mistake elsewhere (guess): the window lasts a whole election if the cancellation meets a server fault; the library's timed-out waits take the same path.
- Found by an independent test of programs on mounts, by a model that wrote none of the code.

## `restarted_lock_wait_starves`

A blocking lock call of a process with a 10 ms SA_RESTART timer starves behind ordinary lockers.

- Observed: six ordinary lockers on two mounts, and a seventh with a 10 ms timer. The seventh's first `F_SETLKW` returned only when the others had stopped:
  `the seventh process: (acquisitions, longest wait in s) = (1, 20.04) (local: (384, 0.2))`.
  A C version gave the same for `F_SETLKW`, `F_OFD_SETLKW` and `flock`: 0 to 2 rounds in 20 s, against about 200 for each of the others.
- Repeats: 2 of 2, and 3 of 3 with the C version. Control (no timer): PASS.
- Cause (by reading): each signal cancels the wait (lock_operations.cc, `interrupt_call`), and the kernel restarts the call. The new call has a new
  `start_time` (file_lock_client.cc, `set_lock`), so it goes to the end of a strict FIFO queue. It never reaches the head if the queue takes longer than
  the signal's period. Linux has no order, so there a restarted waiter competes equally. A fix could keep the start time for an owner's repeated request.
- Same mistake elsewhere (guess): a loop that repeats after EINTR, and any frequent handled signal, such as SIGCHLD in a workflow manager.
- Found by an independent test of programs on mounts, by a model that wrote none of the code.
