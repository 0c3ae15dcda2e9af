# Reads during an overload of mutations

## Problem

Beyond the saturation of `hot-directory`, the uncached stat p99 had risen from 19 to 1,351 ms ([send-pacing.md](send-pacing.md#the-main-job)). On this machine the
same run gave 16 to 541 ms, so it was first studied on 4 and 8 servers, where it always appeared. Those runs lasted 3 s beside heavy other load. There were two causes.

**Reads shared the window of mutations.** Admission gives each uid the same rate, and the readers make as many calls as the writers. So they were queued, got notices and were paced.
With 4 servers, 90,000 files/s offered and no redirects, one run each:

| Variant | stat p50 / p99, ms |
|---|---|
| Before | 28 / 1,107 |
| A mutation costs 4 turns in admission, and a turn of the work queue has 64 reads | 36 / 1,183 |
| The same, and a notice only after a queue has lasted 20 ms | 426 / 2,139 |
| The same with 16 reads in a turn | 11 / 308 |
| Reads are neither admitted nor queued | 13 / 44 |

Weights were a wrong guess: a paced session has fewer calls in flight, whatever its share. The last row has no defense against a flood of reads. So reads now have their own class in the work
queue, their own delay in each frame, and their own windows and pacing. The variants were temporary switches, and have no commit.

**A moved session could lose its Goodbye.** With redirects, the chmod p99 was 1.3 to 1.5 s in most runs, which is the lease, and 90 to 160 ms without. One run counted 221 redirects and 6 leases that
expired during a revoke. The library closed its socket with results unread, which resets the connection and discards unsent output. Readers of a popular file then waited behind its chmod. The library
now shuts the connection down and waits for the server's end. The loss was inferred from those counters; the test reproduces it with a full socket.

## Result

16 servers, 190,000 files/s offered for 2 s, 50,000 preloaded files, and nothing else on the machine. The last two runs of each build alternated, without a recount. All readers' jobs completed in every run.

| Build | Files/s | Uncached stat p99, ms | chmod p99, ms |
|---|---|---|---|
| Before, with parallel checkpoints | 156,000; 101,000; 112,000 | 16; 541; 70 | 29; 1,325; 49 |
| f78063e | 132,000; 114,000; 123,000; 152,000; 129,000 | 18; 33; 23; 13; 18 | 34; 47; 39; 23; 32 |

Those runs include [fewer redirects](session-balancing.md#redirects-by-delay), so the three changes were not measured apart. With 4 servers the reads saturate the loops by themselves, and are
then still paced. The run on separate machines, where 85% to 91% of the readers' jobs completed, was not repeated.
