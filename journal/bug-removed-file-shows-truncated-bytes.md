# Bug: A removed open file has the wrong bytes

State: fixed, except after a pause beyond the retention; see the last sections. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `removed_file_shows_truncated_bytes`

An open file that another mount truncates and then removes shows the truncated bytes.

- Observed, as (fstat size, pread) on A, which had read nothing: after append, truncate to 8 and unlink, `(16, b'originalROLLBACK')` for `(8, b'original')`.
  After truncate to 4, to 0, or to 4 and back to 8, each followed by unlink: `(8, b'original')` each time.
- The first case is wrong even under the manual's "attributes that it saw last". The other three are the documented limit; the script demands all four.
- Repeats: 4 of 4, all four cases. Control (no unlink): PASS.
- Cause (by reading): `include_content_tail` (src/mount/published_file.cc:71) takes the untrimmed content file's length for the orphan's size, and
  `detect_truncation` (orphan_contents.cc:12) sees a truncation only after the trim.
- Found by an independent test of the mount's recorded and suspected faults, by a model that wrote none of the code.

## `removed_empty_file_lacks_appends`

A removed open file lacks everything that another mount appended, if it was created without a write lock.

- Observed: A opens an empty file that the library, mknod or open(O_RDONLY|O_CREAT) made. B appends, fsyncs, closes and removes it. `A read
  b'', st_size=0` in all three cases.
- Repeats: 5 of 5 runs
- Control: passes (created with O_WRONLY)
- Cause: From the code: such a file starts with an invalid tail and no content file. include_content_tail
  (src/mount/published_file.cc:71-78) opens the file only now, so its metadata equals opened_metadata_, and the bytes count as truncated
  ones.
- Same mistake elsewhere: The same inference as in the other scripts of this bug; the final size in the removal record would fix all.
- Found by an independent test of the mount's contents, by a model that wrote none of the code.

## `removed_file_unreadable_after_pause`

On a local data directory, a mount that was paused beyond the retention loses a removed file that it has open.

- Observed: A is paused beyond the retention while its open files are removed. `written_elsewhere: A read b''` (silently); `published: A
  read EIO`; `unpublished: A read EIO`. The last two are files that A itself created and wrote.
- Repeats: 5 of 5 runs
- Control: passes (pause of 0.5 s)
- Cause: From the code: the read descriptor is opened only by a refresh that finds a written size (src/mount/published_file.cc:32), or by a
  background publication (write_lock.cc:314), not by a flush. forget_lock (write_lock.cc:271) closes the writer's descriptor, which was the
  only one.
- Same mistake elsewhere: With DEFAULT settings a pause of 9 s gave EIO too (1 run), when another mount took the lock over and removed the
  file: a superseded generation goes within a tenth of the retention.
- Found by an independent test of the mount's contents, by a model that wrote none of the code.

## Fix

The removal record of an inode's current generation holds its final size, written size, mtime and the validity of its tail. A mount that gets
`stale` reads it with `RemovalRead`, and takes the content file's length only for a valid tail. If the cluster does not answer, the call
fails with a timeout; it does not guess.

A mount keeps a descriptor of each file that it has written. An open for reading gives an empty file its content file and a descriptor, so
that appends outlast the deletion. It does so only if the inode has a content state, because otherwise no record would ever free that file.

## Tests

The three scripts, and `ContentServiceTest.ReportsTheFinalSizeOfARemovedFileUntilItsErasure`.

## Cost

The journal and the store have format 3. Each removed file that a mount still uses costs one call, on a connection of its own, and these calls
do not overlap on one mount. The first read of an empty file creates a file in the data directory.

## What remains

After a pause beyond the retention the record is gone, and the mount infers the size from its descriptor as before. A generation that began
and was deleted during the pause cannot be read at all. Keeping it would let one dead mount stop all deletion.

That inference gave the old bytes of a file that was rewritten or truncated during the pause: `paused_mount_reads_rewritten_removed_file`, which is also the test. The descriptor
is all that the paused mount has, so the deleting mount now sets the sticky bit of a superseded content file, or of one with truncated bytes, and reads then fail with `EIO`.
Trimming the file instead would have cut off what another paused mount had appended to its orphan. It costs a chmod for each superseded generation, and an `open` for each
removed file without a valid tail. The size stays the old one, and pages that the kernel has cached stay readable.

On NFS the descriptor itself fails once another host deletes the name. A hard link for each open file would keep it, but nobody can tell a paused mount's links from a dead one's,
so they would need the same timeout. That was not built.
