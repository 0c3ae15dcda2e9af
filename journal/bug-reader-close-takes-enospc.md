# Bug: reader close takes enospc

On a full data directory, a reader's close takes the error of a mapped store, and the writer gets none.

State: open. Found by an independent test, by a model. Script: `tests/reproductions/reader_close_takes_enospc.py`.
A cause that was only read in the code is a suspicion.

- Observed, with no free blocks and with no free inodes: `the reader got ENOSPC`, and `blocks: close and munmap gave [None, None]; B reads b'\x00\x00\x00\x00\x00\x00'`.
- Repeats: 2 of 2 runs, both cases. Control (no reader): PASS, the writer's `close` gives `ENOSPC`.
- Cause (read): that of `mapped_store_lost_in_outage`, with another trigger. `OpenFile::write_back_pages` (src/mount/open_file_io.cc) fails without raising the
  file's error count, and the kernel reports the error only to the first `close`. The two cases fail in `write_contents` and in `lock_for_writing`.
