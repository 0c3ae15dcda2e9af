# Bug: The mount's memory grows with every page that is read or written through O_RDWR

State: open, and reduced. Found by an independent test of the mount, by a model. The script is `page_image_table_is_unbounded`.

- **Symptom.** One pass over 32 GiB raised the mount's peak memory by 989 MiB.
- **Cause.** `PageImages` keeps a hash for every page beyond its memory limit, because FUSE reports neither a mapping nor an eviction. The hash table also needed its old and its doubled array at once.
- **Partial fix.** A B-tree of smaller entries. That pass now takes 317 MiB, and one over 64 GiB takes 628 MiB. The script read 32 GiB, which now stays below its limit, so it reads 64 GiB.
- **Rejected** (not built). Forgetting a hash lets the writeback of that page overwrite another mount's bytes. Dropping all pages first needs the write gate for as long as the kernel takes to free gigabytes,
  and no result tells whether a page has stayed.
