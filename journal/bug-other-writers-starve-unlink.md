# Bug: other writers starve unlink

A write of one key lifts another writer's suspension of new grants, so an unlink starves.

State: open. Found by an independent test, by a model. Script: `tests/reproductions/other_writers_starve_unlink.py`.
A cause that was only read in the code is a suspicion.

- Trigger: short-lived processes stat a file. One client sets its size and another an xattr, each 0.3 s after its previous write. A third client unlinks the file.
- Observed: `the unlink gave ETIMEDOUT after 20.00 s`, while `the longest of 34 other writes took 1.51 s`. Another run: `ok after 15.48 s`.
- Repeated: 4 of 4 (3 reached the timeout). Control (the other writers have stopped): PASS, 1.53 s. With `--closing` (the readers close their sessions): PASS, 0.02 s.
- Cause (predicted from the code): a `SimpleLock` has one `has_writer` flag, and no count of waiting writers. `GrantTable::record_write` (src/server/locking/issuer/grant_table.cc)
  returns the key to `shared` at the first write, although the unlink still waits for another key. A new reader gets a grant and dies. When the other key's recall ends, the unlink
  finds the first key blocked and recalls again, and meanwhile the second key is written and granted. Writes more than 250 ms apart cause no `cooling`.
- Same mistake (not run): every mutation that writes several keys, such as a replacing rename, `rmdir`, and a truncate that clears setuid. One other writer should give two leases.
