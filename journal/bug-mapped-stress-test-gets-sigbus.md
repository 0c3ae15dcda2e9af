# Bug: A stress test of mappings dies of SIGBUS on an overloaded host

State: open. Found by the test `MountInodeStress.MappedStoresTruncationsLocksStatsAndChmodsAgreeWithAModel`, at a low priority and a load average above 100.

- **Symptom.** The test's process died of `SIGBUS` in 3 of 109 runs of builds that had commit 6689f3d7, and in 0 of 92 runs of one from before dcacace8. The load differed, so that does not show a regression, nor exclude one.
- **Suspected cause** (by reading). After a truncation on another mount, `read_without_padding` fails a read with `EIO` once it has tried for 200 ms and 16 attempts to lower the kernel's size beside a writer. For a page fault, that is fatal.
- **Untried.** Confirming that with a diagnostic, and letting such a read wait for longer.
