# Bug: `import` follows a symlink out of its source

State: fixed. Script: `import_follows_replaced_directory`. Found by an independent test of the operator's tools, by a model that wrote none of the code.

- **Symptom.** After a source directory was replaced with a symlink, the import copied 3,744 files from a private directory outside its source.
- **Cause.** Every access used the full path, and `lstat` and `O_NOFOLLOW` cover only its last component.
- **Fix.** `SourceInode` opens each name under its parent's descriptor with `O_PATH | O_NOFOLLOW`. Status, xattrs, names, link target and contents all come from that descriptor.
- **Test.** The script. **Cost.** One descriptor for each entry in progress and each of its ancestors, and the import needs `/proc`.

## Found in the first fix

By an independent test of that fix, by a model that wrote none of the code. Each is fixed, and its script is its test.

`import_exhausts_descriptors`: 256 concurrent walks of depth 8 exceeded a hard limit of 1,024 descriptors. The concurrent directories are now at most 1/128 of the limit.
