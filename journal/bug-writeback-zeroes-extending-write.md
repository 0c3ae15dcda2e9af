# Bug: A writeback zeroes a write that extends the file

Suspected from reading the kernel, while [another bug](bug-write-beside-read-stores-zeros.md) was fixed. The script and test is `writeback_zeroes_extending_write`.

## Symptom

On Debian's User Mode Linux 7.2.7, a `close` or `sync_file_range` beside a `pwrite` left 100 fsynced zeros in place of its 100 bytes. With no pause, 998 writes of 8 bytes left 232 zeros.
The first attempts ran on the test machine's 7.3.0 and passed: that kernel does not zero the page during a write. So the script also stores the zeros itself. `msync` cannot cause it, because it waits for the inode's lock.

## Cause

`fuse_fill_write_pages` (fs/fuse/file.c, Linux 7.2.12) copies the bytes into a cached page and unlocks it. `fuse_perform_write` raises the size only after the reply. A writeback in between zeroes the page
beyond the old size (`iomap_writeback_handle_eof`, fs/iomap/buffered-io.c). Debian's 7.3.11 has the same function. The request then has zeros. Or a writeback that is sent after the call has them, and the mount took those for stores.

## Fix

It applies from FUSE 7.44, to a file that has a handle for mappings (`extension_guard.h`).

- Before a write call, the mount drops the partial last page. The kernel keeps an uncached page locked until the reply.
- If the page was read again and the new bytes include a zero, the mount takes them from the caller's memory. If it cannot, it waits for the page's writeback, and fails the write with `EAGAIN` if there was one.
- Before the reply, it raises the kernel's size itself, takes zeros beyond the old size for no stores, and drops the page.

On 7.2.7, 25,900 racing writes of 1,900 bytes then left no zeros.

## Failed attempts

Each left zeros in about one of some thousand racing writes.

- Recognizing the harmful writeback by its end at the old size, which spares the refusals beside stores. The kernel cuts a writeback at the size when it sends it, and a preempted one has the new size.
- No raise for a page that the write keeps locked. Its unlock wakes a faulting thread, which can read, store and write back before the writer runs again.
- Noting the page as dropped while the invalidation still waited for it.
- Choosing the raise before the write, and dropping a zeroed page only after the write's reply. The zeros then stayed in the page cache, though not in the file.

## Cost

A write drops the partial last page if that is cached. While a mapping stores into the last page, an extending write starts up to two threads.
In two trials on a loaded host, appends of 100 bytes ran at 40,000 a second before and after. With a read of each, they fell from 41,000-45,000 to 21,000, and with stores to a mapped header from 41,000-45,000 to 28,000.
Starting those threads after any writeback of the file left 280 a second there.
A caller whose memory the mount cannot read gets `EAGAIN` for new bytes with a zero, if a mapping stores into that page during the call.
A read can still see the zeros during the call. A mapping's first store near the end of the file is unprotected if its read, the store and the writeback all fall between a write's reply and the end of its call.
