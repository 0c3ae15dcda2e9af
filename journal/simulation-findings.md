# Simulation findings

## A later link became the older one (seed 61986)

Links age in the order in which the inode's shard applies them, and they share the `link` lock in update mode. A link
from another shard was acknowledged while it was still only prepared there, and the client's next link applied first.
After the original name was removed, `parent` named the directory of the younger link, which also decides where the
bytes count.

A new link now waits for the holders that were prepared when it arrived. Links that arrive together still share commits.
An exclusive lock would serialize them, and applying in prepare order would need that order to be journaled. The cost is
that an in-doubt transaction on an inode's links delays new links to it, as it already delays reads.

## The checker exceeded the CPU limit (seed 89235)

The servers finished normally. A `set_size` that stayed `unknown` could follow any symlink that a name held during the
rest of the history. The walk branched on each symlink's inode at each step of a chain, and repeated thousands of
executions whenever one of those names changed. Symlinks with equal targets in one name are now one choice, and a cycle
ends at the first repeated (directory, target). Both explain the same results as before. The seed takes 10 s instead of
over 60 s, and ends undecided with no violation.
