# Bug: A stress test of mappings dies of SIGBUS on an overloaded host

State: open. Found by the test `MountInodeStress.MappedStoresTruncationsLocksStatsAndChmodsAgreeWithAModel`, at a low priority and a load average above 100.

- **Symptom.** The test's process died of `SIGBUS` in 3 of 33 runs of builds between commits 6689f3d7 and 98e48ed7. It passed 76 of 76 runs of 98e48ed7, and 92 of 92 of an earlier build. No later change is known to address it.
- **Suspected cause** (by reading). After a truncation on another mount, `read_without_padding` fails a read with `EIO` once it has tried for 200 ms and 16 attempts to lower the kernel's size beside a writer. For a page fault, that is fatal.
- **Untried.** Confirming that with a diagnostic, and letting such a read wait for longer.
