# Bug: An overwrite through io_uring ends at a page boundary

Found by the [fault model](mount-fault-model.md), which is also the test: 5 to 10 of about 790 writes through `io_uring` in each of three runs, with no fault near most of them.

- **Cause.** The kernel splits a cached write after a page that it lacks. The first part raised the mount's estimate of the kernel's size, so the second started at that size. Another mount had extended the file, so it was refused as a possible append.
- **Fix.** A request without a `CapabilityProbe` continues the previous call. If that is known to be no append, it keeps its offset.
