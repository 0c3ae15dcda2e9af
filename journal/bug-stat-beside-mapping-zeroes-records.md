# Bug: A writeback replaces another mount's bytes

Found on commit 45f2245 by an independent test of the mount, by a model. Scripts and tests: `stat_beside_mapping_zeroes_records` and `moved_append_written_back_by_mapping`.

- **Symptom.** Beside a mapping of the last page and a loop of `fstat`, `fchmod` or `flock`, 1 to 12 of 63 fsynced records became zeros. With `RWF_APPEND`, records got the bytes of later ones.
- **Cause.** A page can have bytes beyond the kernel's size. The kernel zeroes them in place before a write beyond that size (`fuse_perform_write`), and when the reply to a setattr
  raises or lowers it (`fuse_do_setattr`; both Linux 6.12.124). The mount had marked that range from its upper bound of the size, so the zeros counted as stores. And a `stat` during a moved append raised the size over the
  misplaced bytes, before the page's image had them.
- **Fix.** A store, and a lock's writeback, wait for the [running write](bug-write-beside-read-stores-zeros.md). A write with a gap, and a writeback that ends inside a page, mark the range. A setattr
  raises the size by a store first, and other stores wait until the kernel has applied its reply. A truncation cannot wait for a page, so a thread stores one byte more than its size, and the reply then only lowers it.
- **Cost.** A thread for such a truncation of a mappable file, and a read of `/proc/TID/stack` for a store within 1 s of a setattr.
- **Rejected.** Marking each page from the lower bound: that bound stays low after local writes, so real stores of zeros would be lost.
- **Remains.** A mount that cannot read the stack of the setattr's caller does not wait for that reply.
