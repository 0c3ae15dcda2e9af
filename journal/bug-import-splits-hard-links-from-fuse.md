# Bug: `import` splits the hard links of a FUSE source

State: fixed. Script: `import_splits_hard_links_from_fuse`. Found by an independent test of the libraries and tools, by a model that wrote none of the code.

- **Symptom.** Three names of one file became three files, with exit code 0.
- **Cause.** The fix of `import_links_reused_inode_number` compared file handles, and libfuse gives each path its own.
- **Fix.** Names with one inode number and birth time are also joined if their ctimes are equal. The script is the test.
