# Bug: One user stalls the servers, or takes a whole shard

State: open. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `file_lock_waiters_stall`

Idle waiters for one file's range locks stall all servers in turn.

- Trigger: one session, within the documented limits: 30,000 owners hold one byte each of one file, and 30,000 wait. It then only renews.
- Observed, 3 of 3 (2 with this script): chmod batches of unrelated files took
  `[4.0, 1.9, 3.4, 3.6, 4.8, 1.9, 5.1, 2.4, 7.0, 3.4]` s and `[8.5, 3.4, 5.3, 4.1, 1.9, 19.4, 3.6]` s. The three servers logged
  "an event loop is stalled" 9, 6 and 7 times in 45 s. The shard moves, the client queues again, and the next server stalls.
  `cluster status` showed 22 of 32 shards serving. It lasts while the waiters wait.
  With 8,000 holders and 8,000 waiters (1 run), the leader was still reported as stalled, and chmods took up to 1.3 s.
- Control (the same counts, waiting for the first owner's byte, which the search finds first): PASS; 0 stalls, 218 batches under 1 s.
- Cause (confirmed by that control): `FileLockService::run_sweep` calls `make_offers` for every awaited file each 250 ms, changed or not
  (src/server/locking/issuer/file_lock_service.cc:285). `make_offers` (locking/file_lock_table.cc:136) runs the linear
  `find_conflict` (line 45) for each waiter: waiters x holders in one step of the shard loop, without slicing.
- Same mistake (not run): `is_grantable` over offers and blocked waiters, `would_deadlock`, and the calls at lines 133 and 254.
  Lease ages advance by sweeps, so slow sweeps also lengthen the promised 10.5 s (13.2 s seen after the client was killed).
- Found by an independent test of access control and limits, by a model that wrote none of the code.

## `deep_moves_stall_servers`

A burst of directory moves into a deep directory stalls the event loops, so that other users lose service.

- Observed: 12,000 empty directories are moved at once to depth 2,000, which a path can address.
  `the longest round of chmod on unrelated files took 3.6 s; the servers logged a stalled event loop 3 times`
  `11931 of 12000 renames failed`, `peak memory in MiB: 1806 1752 1280`
  By hand: 500 moves all succeeded in 4.1 s. Of 3,000, only 1,110 did in 20 s, with 40 elections. The machine's load was 80 to 160.
- Repeated: 3 of 3. Control (depth 10): PASS, the longest round took 0.3 s.
- Cause (a guess from the code): each move plans 2,000 locks and facts, several times (`is_within`, src/server/namespace/operations/rename.cc:15-26), and keeps them
  while it runs. The work queue charges every mutation 4 units, or 4 µs (src/server/shard/request_batcher.cc:12), so one iteration starts up to 256 of them. Plans that run again after a
  reply, and the participants' prepares, are never queued. An iteration then exceeds the watchdog's limit, and the next leader gets the same calls again.
- Same mistake elsewhere (from the code): a `set_xattr` on an inode with 1 MiB of xattrs also costs 4 units.
- Found by an independent test of the namespace, locks and totals, by a model that wrote none of the code.

## `reserved_generations_stall`

A user can make a file whose removal stalls every server, and never commits.

- Trigger: deliberate misuse, not plain use. A single-user certificate sends 6 million `SetSize{step = write_lock::ReserveGeneration}`
  calls (public header) for its own file, which takes under a minute. Later, anybody unlinks or truncates that file.
- Observed, 3 of 3 (2 unlinks with this script, 1 truncation with 8 million): `the error of unlink is ETIMEDOUT` after 20 s, and
  chmod batches of unrelated files took `[5.7, 7.1, 2.4, 1.9, 1.9]` s. In the truncation run all three servers logged "an event loop
  is stalled" in turn, because the client resends to each new leader. Each peaked at 1.4 GiB (6 million) or 1.9 GiB (8 million).
  The count has no limit, so the memory has none either.
- Control (as many calls with `ClearPrivileges`): PASS.
- Cause (from the code): `ReserveGeneration` raises `last_generation` without a bound (src/server/namespace/operations/set_size.cc:72).
  `erase_inode` (namespace/link_steps.cc:53) and `switch_generation` (content_planning.cc:33) write one removal row for each generation, in
  one step and one log entry. The leader loses its term during that step, so it never commits.
- Same mistake: `SwitchGeneration`, `Acquire{should_truncate}`, and a rename that replaces the file reach the same loops (not run).
- Found by an independent test of access control and limits, by a model that wrote none of the code.

## `many_failed_copies_stall_servers`

After millions of failed takeover copies, the one that succeeds commits a removal record for each, in one log entry.

- Observed: Each failed takeover copy (a full data directory) reserves a generation. After 5,000,000, two appends give ETIMEDOUT, each
  server logs `an event loop is stalled` 3 to 5 times, and chmod of unrelated files fails: `writable files of 64, every 2 s: 63 64 64 64 38
  64 64 0 0 64 0 64 30 0 30`. NOTE: the script sends those steps through the public library (60 s), as any client that may write the file
  can. Real failed writes through a mount reached 561,774 in 32 minutes, and that switch took only 0.4 s.
- Repeats: 4 of 4 runs (the first with an earlier form of the check)
- Control: passes (2,000 generations)
- Cause: From the code: switch_generation adds one removal record for each skipped generation in one step
  (src/server/namespace/content_planning.cc:33-34), and ReserveGeneration has no bound (set_size.cc:72).
- Same mistake elsewhere: link_steps.cc:53-54 does so at unlink; a truncation to 0 does too. Neither was run.
- Found by an independent test of the mount's contents, by a model that wrote none of the code.

## `waiting_mutations_starve_shard`

One user's mutations that wait for one file make a shard refuse the mutations of all other users.

- Trigger: one uid, with the library and its own file: 40 sessions queue for an explicit lock, and 3 sessions send 48,000 chmods that wait behind them.
- Observed, 5 of 5 (3 of them with 36,000 chmods): another user's calls for other names on that shard (here the root directory's) fail after their 4 s:
  `3 chmods and 3 creates of uid 2000 returned ['EAGAIN', 'EAGAIN', 'EAGAIN', 'EAGAIN', 'EAGAIN', 'ok']`. In the five runs 5, 2, 1, 4 and 5 of the 6 calls failed;
  a call succeeds only if it wins a slot that has just become free. It lasts as long as the lock queue, which the user can keep filled.
- Control (30,000 chmods, below the limit): PASS, 2 of 2.
- Cause (confirmed by the control): `running_.size() >= max_mutation_count_` (src/server/shard/mutation_service.cc:138) is one limit for all users and
  inodes, and counts mutations that only wait for a lock or a recall. Admission releases a waiting call after 50 ms, so it does not limit them.
  The session server's table has a share for each user; this one has none.
- Same mistake (not run): over 32,768 of the brief's 40,000 workers writing one file behind a paused holder would block the shard for that lease.
  The shard's limit of 1,048,576 file lock ranges has no share for each user either.
- Found by an independent test of access control and limits, by a model that wrote none of the code.

## `deep_ancestor_check_stall`

A single user's calls on a deep file stall the session servers, and so other users.

- Trigger: a single-user certificate, with the Python library, makes concurrent calls by handle on a file at depth 20,000, which it can build in about 15 s.
- Observed, 3 of 3 with 256 threads that take shared flocks: one server logged "an event loop is stalled" and stopped exchanging frames, once in each 25 s.
  Another user's chmods of unrelated files took 1.8, 1.9 and 1.4 s. A run with `chmod_many` of 1,000 files there gave the same (1.8 s), and none of its calls succeeded in 14 s.
  At depth 2,000 no server stalled, but with 16,000 calls in flight and a cold cache, none of that user's calls finished in 8 s. The machine's load was about 100.
- Control (the same calls with a compute-node certificate, which has no ancestor check): PASS; no stall, and 209 batches under 1 s.
- Cause (the control confirms the check; the rest is from the code): `check_inode_ancestors` (src/server/session/restricted_reads.cc:44) walks all ancestors for each
  call, and never yields while they are cached (about 25 ms here). A file lock batch repeats it for each of up to 256 changes (session/call_executor.cc,
  `run_after_ancestor_check`). `get_call_weight` ignores the depth, and concurrent cold walks share no reads.
- Same mistake: none seen.
- Found by an independent test of access control and limits, by a model that wrote none of the code.
