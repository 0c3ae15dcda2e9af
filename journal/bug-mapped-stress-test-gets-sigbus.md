# Bug: A stress test of mappings dies of SIGBUS on an overloaded host

State: open. Found by the test `MountInodeStress.MappedStoresTruncationsLocksStatsAndChmodsAgreeWithAModel`, at a low priority and a load average above 100.

- **Symptom.** The test's process died of `SIGBUS` in 3 of 109 runs of builds that had commit 6689f3d7, and in 0 of 92 runs of one from before dcacace8. The load differed, so that does not show a regression, nor exclude one.
- **Cause** (from a diagnostic build, with 12 copies of the test on four cores; 1 of 96 died). After a truncation on another mount, a read holds its pages while it lowers the kernel's size. It must wait for any write call that has
  started, and that call waits for one of those pages. `read_without_padding` ends this with `EIO` after 200 ms, about twice in each run. The kernel repeats a page fault's read, and a `SIGBUS` follows if the repeats meet a started call too.
- **No fix was built.** A longer wait cannot help, because the wait is a deadlock. Untried: lowering the size beside a call whose arguments show that it only overwrites.
