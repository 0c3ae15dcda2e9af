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

**Left out.** Pools and the cleaner remove names that other processes use, so no process could predict an answer.
