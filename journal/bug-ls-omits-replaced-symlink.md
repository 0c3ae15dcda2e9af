# Bug: A name that always exists is omitted, or gives `ESTALE`

State: fixed. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `ls_omits_replaced_symlink`

`fieldlock ls -l` omits a symlink that another client replaces atomically, and exits with 0.

- Observed, while another session keeps renaming a new symlink over /out/latest (the usual `latest` link):
  ```
  not ok: ls /out: {"exit 0, output ''": 48, 'ok': 12}
  not ok: ls /out/latest: {"exit 1, output 'fieldlock: ls /out/latest: ESTALE (Stale file handle)\n'": 42, 'ok': 18}
  ```
- Repeated: 5 of 5. Control (no `-l`): PASS, 120 of 120 listings.
- Cause (read): src/cli/tree_reports.cc:46-47 reads the target by inode number, and `report_entry_error` takes ESTALE for a removed
  entry and drops the row. The server's lister handles this case by looking the name up again (src/server/session/lister.cc).
- First fix: `ls` read the target by name, and looks the name up again if it is no symlink any more. The script is the test.
- Same mistake: see python_flock_replaced_name_estale.md.
- Found by an independent test of the client libraries, by a model that wrote none of the code.

## `python_flock_replaced_name_estale`

Python's flock and lockf raise ESTALE for a path that always exists, if another client replaces the file.

- Observed, while another session publishes /current by create and rename:
  ```
  not ok: flock: {'ok': 140, 'ESTALE': 60}
  not ok: lockf: {'ESTALE': 63, 'ok': 137}
  ```
  `client.lock` on the same path succeeded 300 of 300 times.
- Repeated: 5 of 5. Control (rename to another name): PASS.
- Cause (read): bindings/python/fieldlock/_client.py:291 resolves the path once, locks by inode number, and passes ESTALE on.
  A waiter whose file the holder unlinks (the usual lock file) also gets ESTALE (seen once, in a probe); Linux grants that lock.
- Fix: after `ESTALE`, the block resolves the path again, within its timeout. `chmod -R` and `chown -R` address an operand that is no directory by its path. The script is the test.
- Not changed: `fieldlock_list`, `fieldlock list`, `ls` and `du` give `ESTALE` if their directory, which must then be empty, is replaced between two calls.
- Found by an independent test of the client libraries, by a model that wrote none of the code.

## Found in the first fix

By an independent test of that fix, by a model that wrote none of the code. Each is fixed, and its script is its test.

`ls_mixes_two_symlinks`: reading the target by name paired it with the size and inode of the previous symlink. `ls` reads it by handle again, and after `ESTALE` takes the whole row from a new lookup.

## Found in the fix of `flock`

By an independent test of that fix, by a model that wrote none of the code.

`single_user_flock_spurious_eacces` is fixed: the path is also resolved again after `EACCES`, which a file gives that has moved out of a single user's reach.
