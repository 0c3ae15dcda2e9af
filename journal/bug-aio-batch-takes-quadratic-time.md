# Bug: a batch of AIO writes takes quadratic time

Found by an independent test of the latest fixes, by a model. The script is `aio_batch_takes_quadratic_time`, and the test `aio_batch_starts_many_threads`.

- **Symptom.** One `io_submit` of 256 writes took over 20 s on a loaded host, against 0.3 s in 0.3.0.
- **Cause.** Since the fix of `extending_write_deadlocks_with_mmap`, each read of the caller's memory started a thread. `find_submitted_write` made one for each `iocb`, in each request of the batch.
- **Fix.** One thread runs the whole search. On a loaded host the script's batch then took 0.57 s, against 10.9 s (one run each).
- **Remains.** Each request still reads all `iocb`s, as in 0.3.0, because it does not show which of them it belongs to, nor where a call starts. A batch of 2,560 took 34 s at a load average of 200.
