# Bug: a resumed import gives swapped files each other's contents

State: fixed. Script: `resume_fills_renamed_file_with_other_contents`. Found by an independent test of the libraries and tools, by a model that wrote none of the code.

- **Symptom.** Private bytes ended in a file of mode 644, with exit code 0.
- **Cause.** A resume matched a copy to its source by path, size and mtime.
- **Fix.** The import sets the times of a file, and the owner of a directory, after it has named them. So a later ctime of the link group shows a rename, and the resume then reports absent contents instead of copying them. The script is the test.
- **Limits.** A file that was renamed and renamed back is refused too. The check misses files with several links, and a directory that had a chmod after its rename.
