# Bug: A resume of a subtree refuses a file with a link outside it

State: fixed. A regression of [the source tag](bug-resume-fills-renamed-file-with-other-contents.md). Found by an independent test of the data directory and the import, by a model. The script, which is also the test, is `resume_of_subtree_refuses_linked_file`.

- **Symptom.** The resume reported a rename that had not occurred, and the file gave `EIO`.
- **Cause.** The tag was that of the inode's first name, which the resume did not see.
- **Fix.** For a source with several names, the tag has a hash of its device and inode numbers instead of the whole path.
- **Not chosen.** Skipping the check if some names are unseen: files could get each other's contents again.
- **Cost.** If those numbers have changed, only a resume of the whole tree completes such a file.
