# Bug: A read returns zeros while another mount rewrites the file

Found by an independent test of the mount's fixes, by a model. The script is `tests/reproductions/zeros_beside_remote_rewrite.py`.

State: partly fixed. Beside `O_TRUNC` and a rewrite on another mount, 23 of 1,354 whole reads had zeros, as on commit 05c7f69. After a short
read the kernel pads the pages, and `fuse_read_update_size` keeps the old size if another reply or an invalidation overlapped that read.

If the kernel's size may exceed the end of a short read, the mount now reads that size, makes the kernel send a getattr, and repeats the
read, for up to 200 ms. In three runs, 2 of 2,664 reads still had zeros, so the script stays an expected failure. Each such check costs a
thread.

What remains was not traced. The suspects are in the kernel's read, which takes the size and then copies without a lock: a lower size zeroes
the last page in place, and a higher one exposes a padded page that the reader still holds.

Files that are open with `O_RDWR` on the reading mount are exempt: the kernel truncates its pages only after the read, and could then drop a
later mapped store. An empty setattr in place of the getattr would hold the inode's lock while it waits for the read's page.
