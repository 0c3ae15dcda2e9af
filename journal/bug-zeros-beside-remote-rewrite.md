# Bug: A read returns zeros while another mount rewrites the file

Found by an independent test of the mount's fixes, by a model. The script is `tests/reproductions/zeros_beside_remote_rewrite.py`.

## Symptom

Beside `O_TRUNC` and a rewrite on another mount, 23 of 1,354 whole reads had zeros on commit 05c7f69. A first fix waited in each short read until
the kernel's size was low enough, and left 2 of 2,664. It exempted files that are open with `O_RDWR`; the script now has such a file too. On commit
45f2245 it found 1 of 444 reads and, with `O_RDWR`, 8 of 452.

## Cause

`filemap_read` (mm/filemap.c, Linux 6.12.124) gets the pages, reads `i_size` and copies, all without a lock. A reply changes `i_size` first and the
pages later. These windows were found by reading; which of them the script had met was not traced.

- A reply to a getattr, a lookup or the mount's own setattr could raise the size over a padded page.
- A reply that lowers the size zeroes the rest of that page in place (`truncate_inode_partial_folio`, mm/truncate.c), under a running read.
- That truncation waits for locked pages. Meanwhile a store could raise the size again, and the truncation then zeroed a new page.
- A read could pad a page between a store's invalidation and the store.
- After 200 ms, which a loaded host exceeds, the short read was answered anyway.

## Fix

No reply changes the size of an open file by itself (`size_growth.cc`). The mount lowers it through its own thread, after it has dropped the new
last page, which a running read then keeps unchanged. A store waits for such threads, and starts again if a read has padded a page. An `open`, a lock
and a `stat` wait for them too, so `O_RDWR` needs no exemption. A short read whose zeros would be visible fails, after 16 attempts and 200 ms; the
kernel repeats a failed readahead.

## Tests

The script, and `MountInodeStress`.

## Cost

After a truncation elsewhere, each lookup or getattr of the open file starts a thread, until the next `open`, lock or `stat`. A chmod of an open
file can send a store notification.

## Rejected options and what remains

- `direct_io` for readers closes every window. But Linux 6.1 then refuses `MAP_SHARED` (`fuse_file_mmap`), and recent kernels
  [ignore the position](bug-io-uring-ignores-position.md) of `io_uring` reads.
- Padding with the old generation's bytes needs no wait, but returns truncated bytes, and fails once a writer has cut the content file.
- A store of no bytes would wait for no page, but raises no size either (`fuse_write_update_attr`).

A reader that is preempted between its page lookup and its `i_size_read` can still see a padded page under a larger size. FUSE sends no request there.
Mounts without `CAP_DAC_READ_SEARCH` got [a later fix](bug-unprivileged-mount-reads-zeros.md).
