# Bug: a resumed import gives swapped files each other's contents

State: fixed, except for files with several links. Script: `resume_fills_renamed_file_with_other_contents`. Found by an independent test of the libraries and tools, by a model that wrote none of the code.

- **Symptom.** Private bytes ended in a file of mode 644, with exit code 0.
- **Cause.** A resume matched a copy to its source by path, size and mtime.
- **Fix.** The import sets the times of a file, and the owner of a directory, after it has named them. So a later ctime of the link group shows a rename, and the resume then reports absent contents instead of copying them. The script is the test.
- **Limits.** The check misses files with several links, and an inode whose owner and times were both changed after its rename.

## Found in the first fix

By an independent test of that fix, by a model that wrote none of the code.

- `resume_refuses_linked_files` is fixed: a new hard link also advances that ctime. The resume now refuses only if several source files have the size and mtime, which costs a walk of the source.
- `resume_swaps_contents_after_chown`: the case of a chown is fixed, by comparing with the older of two ctimes. The xattr group's ctime does not serve, because it is 0 until the first write.
  The case of hard links is **open**: the import's own links advance the ctime. It would need a stored identity of the source for each inode.
