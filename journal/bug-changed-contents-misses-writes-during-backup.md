# Bug: `bind` misses files that were overwritten just after the backup's cut

State: fixed. Found by an independent test of the data directory and the import, by a model. The script is `changed_contents_misses_writes_during_backup`.
`DataDirectoryTest.ARestoredClusterNeedsABindingWhichKeepsNewerContents` covers the later ctime.

- **Symptom.** 10 to 20 of 900 files had new bytes under the old mtime, and were not reported.
- **Cause.** The backup read its time after the cut was sealed.
- **Fix.** It reads the time before the cut. The first `bind` of an epoch no longer skips inodes with a later ctime, since its cluster cannot have written contents yet.
- **Cost.** A file that was written between the start of the backup and its cut is reported, though it may be intact.
- **Remains.** A later `bind` of the same epoch, which undoes a mistaken one, skips such inodes. A write before the start that is published after the cut is not reported. That is the likely reason why the script once missed its first two files on an overloaded host.
