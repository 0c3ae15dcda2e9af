# Bug: A read returns zeros beside an append after another mount's truncation

Found by an independent test of the mount, by a model. The script and test is `zeros_beside_append_after_remote_truncation`.

- **Symptom.** With a logger and a reader on one mount and `truncate` on another, a read had up to 44,945 zeros within about 1 s.
- **Cause.** A direct append is sent at the kernel's old size. The mount lowered that size meanwhile for a short read, whose pages the kernel padded. The reply to the append raised it again, over those pages.
- **Fix.** `prepare_excess_size` precedes the reply to such a write. It stops further lowering, drops the pages until no read has padded one, and raises the size. A setattr, which waits for the call's end, then sets the true size.
- **Failed attempt.** Doing that only for an append that was moved back left one bad read in 19 s. A write that precedes the truncation can wait in its invalidation for the read that lowers the size.
- **Rejected.** Passing all direct writes through the write gate. A mount that cannot read stacks would wait 0.5 s after each of them before it changed the size.
- **Cost.** A thread and a setattr for each append at an outdated, larger size.
- **Remains** (by reading). The writing thread may stay off its core, between the reply and the end of its call, for a whole truncation and a read. The kernel sends no request there.
- **Seen since.** With an appender, two readers and a caller of `stat` on a loaded host, two reads had zeros in 158,000 truncations. The cause was not traced. Starving the readers with `SCHED_IDLE` gave none in 62,000 of those.
