# Bug: A writeback copies an append over another mount's record

Found by an independent test of the mount, by a model. The script is `append_written_back_over_foreign_record`, and the tests are that and `WritebackUndoLog`.

- **Symptom.** Beside a mapping and a loop of `fstat`, 2 to 10 of another mount's 150 closed records got the bytes of a local append through the page cache.
- **Cause.** The kernel fixes an append's offset before its request for `security.capability`, so the [write gate](bug-write-beside-read-stores-zeros.md) cannot keep the size from growing in between. The bytes are
  then copied over the other record's, and a writeback that precedes the request has them as stores.
- **Fix.** During a write call, the mount keeps the bytes that each writeback replaces. The request reverts those that equal its own, before it chooses its offset.
- **Rejected.** Delaying the writeback until the request: `fuse_send_write_pages` (fs/fuse/file.c, Linux 7.2.12) waits for it first.
- **Cost.** A read of the data directory for each writeback during a write call, and up to 8 MiB for a file until its next write.
- **Remains.** Between the two requests, other mounts can read the wrong bytes. They stay if the mount dies there, if the write cannot take the write lock, or after over 4 MiB of writebacks in that call.
