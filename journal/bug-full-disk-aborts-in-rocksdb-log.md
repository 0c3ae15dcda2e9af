# A full disk aborted a server in RocksDB's log

Found by an independent test of replication, disks and membership, by a model.
While another program filled the disk, the server ended with an assertion in `WritableFileWriter`.

## Cause

RocksDB's file `LOG` was the only one that used its own writer. After a failed write, its logger asserts at the next line, and Debian's build has assertions.

## Fix

The store's file system supplies a logger that drops a line which it cannot write. It opens the file at the first line that fits, so creating it never fails.

## Tests

`full_disk_aborts_in_rocksdb_log`, `InfoLoggerTest.DropsMessagesOnAFullDisk`.

## Cost

Lines are missing from `LOG` while the disk is full.

## Other options, and what remains

Waiting for space would block the compaction that must delete its output to free some.
