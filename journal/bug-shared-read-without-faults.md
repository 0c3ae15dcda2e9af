# Two threads of a session resolved a path out of order

**Found by** an independent test of the servers' recorded and suspected faults, by a model.
Scripts: `shared_read_without_faults`, `shared_read_resolves_out_of_order`.

**How it showed.** One client replaced a directory and then switched a symlink to it. A stat or an unlink through the symlink, in a
session with a second thread, reached the tree that had been moved away before the switch. The path never named that file.

**Cause.** A step of a path joined any equal read that had left after its *call* began. That read could be older than the call's
previous step. The same held for the second path of `link` and `rename`, and for search checks.

**Fix.** `CallTable::join_equal_read` joins only a read whose frame has not left, and the call's first frame number is gone.
Reading the walk for the same mistake gave three more places:

- A walk reused its latest answer after later steps had used the cache, as in `a/b/../b`. The answer now expires at such a step.
- `..` read the ownership and the parent in one request, whose groups the server may read in either order. They are two steps now.
- `rename` left the search check of the source's directory to the server, which made it after the destination's steps.
  The library now makes it first, if the destination has steps.

The servers were read too, and needed no change: their shared reads of statistics and totals start after the caller arrives, and the
shared read of an ownership only fills the cache. A mount's paths are walked by the kernel, one request after another.

**Tests.** `CachingTest.StepSharesNoRead...`, `SecondPathSharesNoRead...` and `SearchCheckReusesNoAnswer...`. The history checker
now requires the steps in order (`PathCheck`). It cannot do so for a call with so many explanations that it merges walks, because a merged
state has no time.

**Cost.** Later steps share fewer reads. An uncached `..` takes one more round trip for users other than root, and so does a rename from
a handle to a path with a slash, if the handle's ownership is not cached. Not measured.
