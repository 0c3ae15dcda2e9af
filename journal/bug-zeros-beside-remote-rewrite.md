# Bug: A read returns zeros while another mount rewrites the file

Found by an independent test of the mount's fixes, by a model. The script is `tests/reproductions/zeros_beside_remote_rewrite.py`.

State: open, as on commit 05c7f69. Beside `O_TRUNC` and a rewrite on another mount, 23 of 1,354 whole reads had zeros. The suspected cause:
after a short read the kernel pads the pages, and `fuse_read_update_size` keeps the old size if another reply or an invalidation overlapped
that read.

No fix was tried. An empty setattr before the read's reply would lower the size, but needs the inode's lock, which a writer that waits for
that page can hold.
