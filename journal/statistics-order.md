# The order of one file's changes in directory statistics

**Problem.** Without any fault, a stat of a directory returned values that the directory never had: a size that a file got only after it had left, or a file's only link without its bytes. An independent test, by a model,
saw the first once in 567,541 stats. A later one, by another model, directed it to about 2% of the stats, and found the second.

**Cause.** A transaction is acknowledged while its participants have only prepared. The next call of the same writer could then apply first on the inode's shard: a change of the size took no lock on the links, and changes of different
links share theirs. It counted the bytes in the directory of what the row still had as the oldest link. A gather waits for the transactions that were prepared when it arrived, and reads the counters after that wait, so it could see this state.

| Option | Result |
|---|---|
| Accept it, since P2 allowed "any subset" | The value is in no subset: the bytes were never a change of that directory |
| The gather waits until nothing is prepared | It starves on a busy shard |
| Every change of a link waits for the prepared ones | Two replacing renames can deadlock; see [the bug of the link count](bug-link-count-omits-earlier-link.md) |
| Every change of a link locks the group exclusively | An earlier prototype did that. It serializes the links to one file |
| **A change of the size shares the link lock, and the removal of the oldest link takes it exclusively** | A move of the oldest link needs nothing more, because that link has a lock of its own. The first link has id 0; for any other the plan reads the fact, in the round that already asks whether it is the last |

Changes of two different later links of one file still commute, so a directory's count can include the second without the first, as for two files. P2 says so.

## The checker

It compared each count with its lowest and highest possible value, so it accepted one file with no bytes. It now searches for one set of whole changes that gives all three counts, and that is closed under the order above. A link count
gets the same search with all changes ordered, which also covers files whose sets of links are too many to track.

The rule must be no stronger than the servers, or a correct run fails. Three drafts were too strong, by reading:

- Ordering the changes of directories and symlinks. Their inodes' shards do not contribute to the parent, so nothing connects a move out and a move back in.
- Ordering by all inodes of a rename. The replaced file leaves no record in the source's directory.
- Ordering two links by a common name. A split can put that name on two shards between the changes.

It remains too weak where two changes of one file overlap: it may combine the effects of their two orders. 6,000 seeds of the simulator, with 7.0 million calls, gave no violation and no undecided call.
