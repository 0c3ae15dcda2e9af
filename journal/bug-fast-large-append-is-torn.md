# Bug: An append is cut short, or a write appends

State: fixed, but for one case; see the last section. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `fast_large_append_is_torn`

A large append that takes far less than a quarter of a lease is cut short, and another mount's append lands inside it.

- Observed: A appends records of 48 MiB back to back; B appends a line about 1.05 s after the first. `a write of 50331648 bytes returned
  10485712 after 0.027 s`, far below L/4 = 0.375 s. The rest of the record is not written, and B's line follows the fragment.
- Repeats: 5 of 5 runs (up to 25 rounds each)
- Control: passes (line after 0.3 s, 25 rounds)
- Cause: From the code, and the timing fits: append_wait_start_time_ (src/mount/write_lock.cc:295) starts when the 700 ms publication is
  due, and a new call does not reset it (open_file_io.cc:140). A recall near the end of those 375 ms releases the lock inside a later, quick
  append.
- Same mistake elsewhere: Guess: the same wait delays the publication to 1.075 s, beyond its promised bound.
- Found by an independent test of the mount's contents, by a model that wrote none of the code.

## `uring_noappend_appends`

An io_uring write with RWF_NOAPPEND reports success at the wrong offset, or fails.

- Observed, on an O_APPEND descriptor after another mount's append: `the write at offset 4 returned 2, and the file has b'aaaabbbbXX'` for `aaaaXXbb`.
  With no other writer at all, the write at offset 0 gives `ESTALE`; the script fails on that only with `--strict`.
- Repeats: 4 of 4. Control (`pwritev2`): PASS.
- Cause (by reading): src/mount/open_file_io.cc:174. The request equals that of a plain O_APPEND write, so a fix may have to refuse both.
- Found by an independent test of the mount's recorded and suspected faults, by a model that wrote none of the code.

## Fixed so far

`fast_large_append_is_torn`: a publication that has waited for one append is now sent before the next, so each append gets the whole wait.
The script is the test.

`uring_noappend_appends`: the request equals that of a plain append. `fuse_write_flags` (fs/fuse/file.c, Linux 6.12.124) sends the description's flags and
only `O_DSYNC` and `O_SYNC` of the call's, and both offsets are `i_size`. A worker of `io_uring` shows no arguments in `/proc`. So before it moves
such an append, the mount reads the submission queues of the caller's process, and refuses the write with `ESTALE` if an entry has `RWF_NOAPPEND` and that
offset. The tests are the script and `MountAppends.TheFlagThatCancelsAppendModeNeverAppends`. It costs a read of `/proc/TID/maps` for each such append.

The write still appends if that entry is already reused, or the process cannot be read. Refusing every unreadable append after another mount's would
misreport nothing, but would break each shared log of a container or of `io_uring`, which the manual promises.
