# Directory stats beside renames take over 3 GiB

**Found by** an independent test of the namespace, locks and totals, by a model that wrote none of the code. Script: `gathers_multiply_inquiries`.

**How it showed.** A reader stat'ed 2,000 directories of one shard while 10,000 files with inodes there were renamed. The server exceeded 3 GiB, with no fault.

**Cause.** A prepared change of a link may move bytes in any directory. Each gather listed all of them, and after 5 ms asked about each: 20 million requests.

**Fix.** `PreparedCounts` indexes prepared transactions and contributors by directory. The gathers share the waits for those that may change any directory, in up to four
overlapping rounds of at most 512 requests in flight.

One inquiry for each transaction, whose answer all gathers share, would be wrong. "Pending" holds only for a gather that arrived before the question: the
transaction may be acknowledged right after the answer. So a gather joins the next round, never a running one.

**Tests.** `TwoPhaseCommitTest.TheGathersOfAllDirectoriesShareTheirInquiries` and `AGatherDoesNotUseTheAnswerToAnEarlierInquiry`.

**Cost.** With over four concurrent gathers beside prepared changes of links, a gather can wait for two rounds instead of one.
