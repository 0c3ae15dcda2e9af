# Bug: A restore does not detect contents that changed since the backup

State: fixed as far as the clocks agree. Recorded with [the data directory](data-directory.md). The test is `DataDirectoryTest.ARestoredClusterNeedsABindingWhichKeepsNewerContents`.

- **Symptom.** A file that was overwritten in place had the newer bytes under the backup's inode, and `bind` exited with 0.
- **Cause.** The check compared only names and lengths.
- **Fix.** `restore` stores the backup's time. `bind` reports each content file with a later mtime, unless the restored cluster has itself changed the inode. An extended file is
  reported too, because its mtime cannot show that the older bytes are intact.
- **Not chosen.** The inode's own times: a user can set the mtime, and an import or a takeover writes the content file after the ctime. Checksums: each write would have to maintain them.
- **Cost.** One more `open` for each file in that `bind`, which now exits with 4 for extended files.
- **Remains.** The old bytes are gone. Writes within the clocks' difference are missed. A cluster that 0.3.0 restored has no time.

## A file that was extended after a dead writer

State: open. Found by an independent test of the restore, by a model: `restore_loses_file_appended_after_dead_writer`. The next writer copies the contents to a new generation, and the
backup's is deleted. `bind` reports the file, which gives `EIO`, and moves the copy to quarantine. The data directory does not show whether a later generation is a copy or a rewrite,
and adopting a rewrite would serve unrelated bytes.

**Tried, and reverted** (8851ae2f). Each copy recorded the first generation of its chain of copies in the xattr `user.fieldlock.origin`. `bind` renamed the latest copy whose origin was not after the backup's generation, and that was long enough.
The script then passed; no other test was run. That xattr would be a lasting addition to the data directory's format, which this release does not change. It also needs user xattrs there, and cannot help the copies that earlier releases made.
