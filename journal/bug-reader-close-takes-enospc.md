# Bug: A reader's close takes the ENOSPC of a lost mapped store

Found on commit 05c7f69 by an independent test of the mount, by a model. With no free blocks or inodes in the data directory, a reader's
`close` gave `ENOSPC`, and the writer's succeeded although its store was lost. `tests/reproductions/reader_close_takes_enospc.py` shows it,
and is the test. Its cause, fix and cost are those of [a store that is lost in an outage](bug-mapped-store-after-punch-hole.md).
