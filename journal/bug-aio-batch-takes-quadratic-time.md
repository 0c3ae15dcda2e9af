# Bug: a batch of AIO writes takes quadratic time

State: open, and no fix was tried. Script: `aio_batch_takes_quadratic_time`. Found by an independent test of the latest fixes, by a model.

- **Symptom.** One `io_submit` of 256 writes took over 20 s on a loaded host, against 0.3 s in 0.3.0.
- **Cause.** Since the fix of `extending_write_deadlocks_with_mmap`, each read of the caller's memory starts a thread. `find_submitted_write` makes one for each `iocb`, in each request of the batch.
- **Untried.** One `read_unless_blocked` around the whole search.
