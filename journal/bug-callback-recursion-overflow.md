# Bug: The library crashes its host process

State: open. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `callback_recursion_overflow`

A C++ callback that starts the next asynchronous call overflows the stack when calls complete without a message.

- Observed: (1) a chain of 50,000 `Stat` calls, each started by the previous callback, crashes once the cache answers. (2) 70,000 creates
  whose callbacks repeat a call after `retry` crash when the session reaches 65,536 calls during a pause of 1 s:
  ```
  not ok: the chain of stats exited with -11
  not ok: the creates exited with -11
  ```
- Repeated: 5 of 5 (both cases). Control (uncached stats; 60,000 creates): PASS.
  1,000 chained hits pass and 3,000 crash, with an 8 MiB stack. gdb shows the recursion on the I/O thread.
- Cause (confirmed with gdb for case 1): a call that needs no message runs its callback inside `execute_async`, with no bound on the depth:
  src/client/runtime/session.cc:66, src/client/session_core.cc:143 (admission), src/client/runtime/client.cc:159 (cache hit).
  The same file guards two other cases against this (rejection, close). The manual says on which thread a hit runs, but names no limit.
- Same mistake (read, not run): `post_call` in src/client/runtime/file_locks.cc:20 answers `retry` inline during `~Client`, without
  the queue and the bound of 262,144 that the manual describes; a timeout of 0 on the I/O thread.
- Found by an independent test of the client libraries, by a model that wrote none of the code.

## `file_lock_call_during_close`

A file lock call that a callback starts while its Client is being destroyed uses the freed session.

- Trigger: a Client is destroyed with reads in flight whose callbacks call `FileLocks::find_conflict_async`.
- Observed: `not ok: the program exited with -11 after 0.1 s`. gdb: the I/O thread is in `FileLockClient::query_locks`
  (file_lock_client.cc:196), called from the action that session.h:32 posted.
- Repeated: 4 of 4, each within 0.2 s. Control (the callbacks call `Client::call_async`): PASS for 30 s.
- Cause (the stack is confirmed, the order is read): src/client/runtime/session.h:31-33 always posts, with a raw `this`, relying on "shut_down is
  posted last". A callback that runs after `shut_down` was posted, and before it has run, sees `is_closing_` false (runtime/file_locks.cc:20)
  and posts behind it. That action runs in the next iteration, after `core_.reset()`. `Session::execute` escapes this by running inline.
- Same mistake (read, not run): all that use `post_to_file_locks`: `set_lock_async`, `confirm_locks_async`, `announce_release_async`, `cancel_wait`.
- Found by an independent test of the client libraries, by a model that wrote none of the code.

## `open_aborts_at_descriptor_limit`

Opening a client aborts the whole process when one file descriptor is free.

- Observed: `fieldlock.Client()` prints `event_loop.cc:37: invariant violated: an event loop can open an epoll descriptor and an eventfd`,
  and the interpreter exits with signal 6. With 0 free descriptors it raises ValueError, and with 2 the calls raise RetryError.
- Repeated: 3 of 3. Control (16 free): PASS.
- Cause (confirmed by the message): src/common/net/event_loop.cc:37 uses `check` for EMFILE. A Python client takes 3 descriptors, so a
  program that opens clients up to its limit meets this case for one limit in three.
- Same mistake: a failure to start a thread. With a host name in client.toml and an exhausted `RLIMIT_AS`, the first call aborted with
  `terminate called after throwing an instance of 'std::system_error'` (seen once; by reading, src/common/net/resolver.cc:19).
- Found by an independent test of the client libraries, by a model that wrote none of the code.

## `exit_from_thread_crashes`

A process crashes if a thread other than the main one calls exit while others use a static Client.

- Observed: `outcomes: {'SIGSEGV': 100}` of 100 runs, with four threads in `stat` on a static Client.
- Repeated: 3 of 3. Control (the main thread exits): PASS, 100 of 100 exit with 0.
- Cause (read): src/common/net/process_lifetime.cc:48-50 installs the `ExitDetector` only on the main thread, so `~Client` frees the session under its callers.
- Found by an independent test of the servers' recorded and suspected faults, by a model that wrote none of the code.
