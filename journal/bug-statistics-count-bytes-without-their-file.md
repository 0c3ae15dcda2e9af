# Directory statistics counted a change without the one that it depends on

**Found by** an independent test of [the previous fix](bug-statistics-mix-truncation-and-unlink.md), by a model. Scripts: `statistics_count_bytes_without_their_file`, `statistics_count_bytes_before_link` and `statistics_miss_replaced_file`.

**How it showed.** A directory with one file of 1,000 bytes showed one file and 1,100 bytes, while another file was truncated to 0 and unlinked, or was renamed in empty and then extended, or was moved in by `link` and `unlink`. During an atomic replacement,
`file_count` was once below any count that the directory had.

**Cause.** A gather adds a transaction together with the earlier changes of its inodes. But the move of an empty file or of a further link changes no bytes, so its inode's shard logged nothing. And a rename within a directory did not name the inode that it moves.

**Fix.** All are logged with their inode, although they change no count. The first version did not load the directory's part for such a step, and aborted a server in three seeds of the simulator's suite.

**Test.** The two tests `AtomicStatisticsTest.NoBytesCountWithout*`. The replacement has only its script.

**Cost.** Gathers of a directory with renames or removals of empty files across shards take their second round more often.
