# Bug: Beyond the memory for page images, a mount loses mapped stores beside its own writes

Found by an independent test of the mount, by a model. The script is `exhausted_page_images_lose_local_stores`.

- **Symptom.** On one mount, a program had read 270 MiB through an `O_RDWR` descriptor. In another file, 77 of 100,000 mapped stores were then lost beside writes and reads of the same page, and `msync` or `close` gave `EIO`.
- **Cause.** Without memory an image is only a hash, and a writeback fails if the file's page no longer has that hash. The mount's own changes also cause that: a direct write, a moved append, an allocation,
  a failed write, and a cached write beside a read all leave the image different from the file, until the page is dropped. So does a read that overlaps a write.
- **Fix.** Before such a change, the mount turns the hashes of those pages back into images, from the file. It keeps the latest 1,024 of these for each file. A read that has overlapped a change is repeated under the file's mutex.
- **Tests.** `exhausted_page_images_fail_store_beside_punch`, and `PageImagesTest.WithoutMemoryTheLatestDirectWritesAreNoConflict`.
- **Cost.** Only beyond the limit: a read of each page before such a change, and up to 1,024 pages of memory for each file that is open with `O_RDWR`.
- **Rejected.** Keeping all those images, which has no bound when a large file is read and then overwritten with `O_DIRECT`.
- **Remains.** As documented, a page that another mount has changed. Of a punched range only the first and last page get images, so a store into the range itself during that call can still give `EIO`.
