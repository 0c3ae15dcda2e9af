# Bug: fsynced bytes unreadable after power loss

After a power loss of the data directory, an append without fsync makes the fsynced bytes of its file unreadable.

State: open. Found by an independent test, by a model. Script: `tests/reproductions/fsynced_bytes_unreadable_after_power_loss.py`.
A cause that was only read in the code is a suspicion.

- Observed: write, fsync, append without fsync, power loss of the data directory 1.5 s later: `mount: reading the fsynced record gives EIO, and an append gives EIO`.
  An SQLite database (default rollback journal) with a committed row and an open transaction: `mount: the database gives disk I/O error`.
  Directly on the same ext4, both are readable.
- Repeats: 4 of 4 runs for the log, 2 of 2 for SQLite. Control (`syncfs` before the power loss): PASS.
- Cause (read): a publication journals the written size of bytes that are only in the page cache (`WriteLock::send_publication`). After the power loss the content
  file is shorter. `ContentView::read_bytes` (src/mount/open_file_io.cc) fails the whole request, and a cached read asks for whole pages, so the fsynced part
  of the last page is unreadable. `WriteLock::open_contents` and `copy_generation` refuse all writes. The cluster does not record which size was synced.
  For SQLite (inferred) it is the unsynced `-journal`, whose `EIO` blocks each open of the database.
- Who meets it: every file that was written in the 30 s before a power loss of the data directory's host.
