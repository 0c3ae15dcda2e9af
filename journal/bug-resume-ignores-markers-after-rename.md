# Bug: a resume of a renamed copy ignores what was incomplete

State: fixed. Script: `resume_ignores_markers_after_rename`. Found by an independent test of the libraries and tools, by a model that wrote none of the code.

- **Symptom.** It exited with 0, and left the wrong owners.
- **Cause.** The directory of markers is named after the destination, so the renamed copy looked complete.
- **Fix.** If the root was renamed and has no markers, the resume reports each entry whose owner or mode differs or that lacks xattrs. It cannot tell those from changes by users, so it repairs none. The script is the test.
