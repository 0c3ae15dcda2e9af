# Order of the lock queues

## Problem

`rename-storm` (500 renamers, 100 names) must have no wait over 2 s. With plain FIFO queues the median rename took
26 ms but the longest 2,048 ms, and the slowest worker finished 35% of the mean job count.

The cause is a convoy. A rename that holds a name early in the global order joins the back of the queue of a later
name, behind renames that arrived a moment ago. Everyone queued on the early name waits for that too, so the waits
multiply along the order.

## Options

| Queue order | Renames/s | p50 ms | p99 ms | Longest ms | Slowest worker |
|---|---|---|---|---|---|
| By arrival at the lock | 3,339 | 26 | 1,485 | 2,048 | 35% |
| **By the start of the operation (chosen)** | 4,541 | 54 | 629 | 964 | 68% |

One 10 s run each, 16 servers, with other work on the machine (load average 79).

Oldest first is still starvation-free, and the global order still excludes deadlock. A request carries its age, not
its start time, so clocks need not agree. Wound-wait was not built: it would abort prepared work, and this meets the
limit.
