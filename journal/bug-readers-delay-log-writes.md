# Bug: Readers delay small writes by 200 ms

Found by an independent test of the mount's fixes, by a model. The script is `tests/reproductions/readers_delay_log_writes.py`.

After a concurrent read, a [cached write](bug-io-uring-ignores-position.md) waited 200 ms for an invalidation of the page that it had locked
itself. It now waits only while the file has a read or a writeback in progress, and 20 ms more if it is mappable. The script is the only
test, and is run by hand.
