# Bug: write keeps new setuid bit

A write just after another mount's chown and chmod leaves the setuid bit of a file that root now owns.

State: open. Found by an independent test, by a model. Script: `tests/reproductions/write_keeps_new_setuid_bit.py`.
A cause that was only read in the code is a suspicion.

- Observed: uid 1000 has its file open on A. On B, root's `chown 0:0` and `chmod 4755` return. Then uid 1000 writes:
  `count_remaining_setuid_bits returned 40 (local file system: 0)`, of 40 files.
- Repeats: 2 of 2 runs. Control (0.3 s between the `chmod` and the write): PASS.
- Cause (read): `OpenFile::has_privileges_to_clear` (src/mount/open_file.cc) skips the refresh for the owner, who "could set the bits again anyway". But it takes the
  owner from the same stale attributes, which `confirm_attributes` trusts for up to 100 ms while the write lock is held.
