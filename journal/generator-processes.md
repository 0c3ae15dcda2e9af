# One benchmark in several processes

**Problem.** One generator process is limited to one machine's cores and 20,000 descriptors. The cluster figures
need several processes in one hot directory, with every answer checked, on machines whose clocks disagree.

**Channel.** Result files and a `merge` command would need a copy step between the last job and the recount, which
must start within the 5 s in which totals become exact. A TCP coordinator would need an address and a port. Messages
in xattrs need only `client.toml`, and a waiting process polls its client cache, so it does not load the servers.

**Model.** File *i* belongs to process *i* modulo the process count, so names keep one template and a Zipf rank means
the same file everywhere. Each process could recount its own files, but then each lists the whole directory. Instead
process 0 receives at most 3 bytes for each new file and recounts once.

**Writes to shared files.** The version check needs to know which writes overlapped. Across machines that takes a
common clock or a message for each write. Dividing the files among the processes' admins would keep it, but then no
process could check all files, and the skew would have to be restored by discarding jobs. So the admins run in
process 0: 3,000 calls/s at 100,000 jobs/s. The other processes cannot detect a stale attribute. "Versions never
decrease" is no substitute, because concurrent writes apply in any order.

**Pools.** A private pool divides by worker. In a shared pool a process cannot predict the names, so 14% of its renames
succeed in `three-storms`; the others still contend for locks. The recount checks that every inode survives once, and
the state of each name that only one process changed. The rest is left to the history checker. The cleaner still
needs a single process.

**Recount.** It read one directory at a time, with three round trips each. For the 4,360 directories of `scale-out`
that is a projected 200 s at 15 ms a call, so it now reads up to 64 siblings at once.

**The generator's own CPU.** In a profile of `hot-directory` at 22,000 jobs/s on a busy machine, `src/bench` had 9% of
the process's samples and no function above 1.1%. The kernel had 39%, and the client library most of the rest. Nothing
was changed.

## One history from many clocks

| Option | Verdict |
|---|---|
| Trust NTP | An unknown error turns into false violations, and the fault tests step the clocks |
| Bound offsets by messages through the cluster | Needs no address. But a write and a read take about ten round trips, and none arrive during the faults that matter |
| Write local times and samples, and convert them in the checker | Later samples would halve the drift term, and one process's calls would keep their order. It needs a new record type and a checker that handles partial orders |
| Sample process 0 over UDP, and write widened intervals | Chosen. The checker is unchanged, and `cat` merges the files |

A sample bounds the reference clock from below at its arrival and from above at its departure. The best sample for
each side is kept, and decays by the drift limit. No symmetry is assumed.

The worry was that widening makes one worker's consecutive calls overlap, and so makes the history undecidable. It did
not. 60 local processes in time namespaces that were up to 9 hours apart, with two servers out for 15 s, gave 418,703
calls:

| Extra widening on each side | Calls with several explanations | Verdict | Check time |
|---|---|---|---|
| None (uncertainty p50 1.7 ms) | 1,556 | passed | 9 s |
| 10 ms | 2,235 | passed | 13 s |
| 50 ms | 5,202 | passed | 19 s |

## A cleaner in several processes

The oldest file of a directory is known only to the process that created it, and the processes exchange nothing during a run. So each
unlinks its own files, the preloaded ones included, and treats the others' preloaded files as possibly removed until the recount. That
weakens the lower bound on the directory's count by those files. Running the whole cleaner in process 0 would have kept the bound, but
that process would run out of files of its own after the preload.

## Recovery after a burst

A p99 for each 100 ms is noise for a group with 500 calls a second, and a p99 over the rest of the run alone gets easier as the run gets longer. The
recovery time is therefore the first step of 100 ms from which the limits hold both over one second and over the rest. Histograms for each step would
be about 24 KB each, so the processes learn the limits before the start and only count late calls.
