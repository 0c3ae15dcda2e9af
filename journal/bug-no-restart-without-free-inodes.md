# Bug: no restart without free inodes

A server cannot restart after another program has filled its disk with small files, and status does not warn.

State: open. Found by an independent test of the operator's tools, by a model. Script: `tests/reproductions/no_restart_without_free_inodes.py`.
A cause that was only read in the code is a suspicion.

- Trigger: another program uses up the inodes of the file system that holds a server's directory. Then the server restarts.
- Observed: `before the restart, is_disk_low of server 2 is False`; then it exits with `cannot write .../pid: No space left on device`.
  In a probe with 1 free inode it exited at `store/LOG`, with 2 or 3 it waited for space, and with 4 it started.
  With only `data/` exhausted, it waited in the journal's start and was shown as stalled.
- Repeated: 2 of 2. Control (the bytes are used up): PASS.
- Cause (read): the reserve (src/server/storage/disk_reserve.cc) is one file, and `SpaceManager::measure_space` counts only bytes.
- A running server survived inode exhaustion in one probe: it waited, reported a full disk, and recovered with a clean scrub.
