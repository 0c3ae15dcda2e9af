# Bug: a resumed import gives swapped files each other's contents

State: fixed, except for files that release 0.3.0 imported; see the last section. Script: `resume_fills_renamed_file_with_other_contents`. Found by an independent test of the libraries and tools, by a model that wrote none of the code.

- **Symptom.** Private bytes ended in a file of mode 644, with exit code 0.
- **Cause.** A resume matched a copy to its source by path, size and mtime.
- **Fix.** The import sets the times of a file, and the owner of a directory, after it has named them. So a later ctime of the link group shows a rename, and the resume then reports absent contents instead of copying them. The script is the test.
- **Limits.** The check misses files with several links, and an inode whose owner and times were both changed after its rename.

## Found in the first fix

By an independent test of that fix, by a model that wrote none of the code.

- `resume_refuses_linked_files` is fixed: a new hard link also advances that ctime. The resume now refuses only if several source files have the size and mtime, which costs a walk of the source.
- `resume_swaps_contents_after_chown`: the case of a chown is fixed, by comparing with the older of two ctimes. The xattr group's ctime does not serve, because it is 0 until the first write.
  The case of hard links stayed open: the import's own links advance the ctime.

## The source tag

An independent test of the import, by a model, found two more gaps: `resume_misses_rename_after_chmod_and_create` (later changes hide a rename) and
`resume_fills_file_from_other_import` (size and mtime were unique only within one source). No comparison of ctimes can be complete.

- **Fix.** The import's `set_size` stores a hash of the source's path in the inode, and a resume copies contents only if it matches, for a file with several names any of them.
  The three scripts are the tests. The hash has two halves, so that either a resume of a subtree or a move of the source still works.
- **Storage.** It uses `RecoveryState::content_mtime_ns`, which has no meaning before the first writer, and is set by an `Acquire` without a writer. So no format or public header changed.
  An xattr would be visible and be copied by `cp -a`, and a marker for each file would cost two commits.
- **Cost.** About 12 bytes for each imported file. A file that was renamed alike in the source and in the copy is now refused.
- **Remains.** Files without a tag keep the comparison of ctimes. Refusing them all would strand the imports of 0.3.0.
