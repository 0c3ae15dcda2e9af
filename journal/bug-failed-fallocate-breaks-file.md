# Bug: failed fallocate breaks file

A stat on another mount during a slow fallocate that fails with ENOSPC leaves the file unreadable and unwritable.

State: open. Found by an independent test, by a model. Script: `tests/reproductions/failed_fallocate_breaks_file.py`.
A cause that was only read in the code is a suspicion.

- Observed: `posix_fallocate` of 1 GiB on a 64 MiB ext4 data directory gives `ENOSPC`; strace delays its return by 3 s. B calls `stat` meanwhile. Afterwards, on both mounts:
  `st_size=56020992, a read gives EIO, and an append gives EIO`. The file had one fsynced record of 18 bytes.
- Repeats: 2 of 2 runs. Control (the same delay, no `stat`): PASS.
- Cause (read; the size matches): ext4 extends the content file until it runs out of space. A cannot answer B's request for a publication, because it holds the file's mutex, so
  after one lease B publishes that length (`RecoverSize`, src/mount/writer_recovery.cc). `ContentFile::allocate_range` (src/mount/content_file.cc) then cuts the content
  file back to its old length, which is now below the journaled written size.
- Same mistake elsewhere (guess): a mount that is paused between the failure and the cut.
