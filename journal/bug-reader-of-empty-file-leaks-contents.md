# Bug: A reader of an empty file leaks a content file

State: fixed. Found by an independent test of the fixes of removed files and the data directory, by a model. The script is `tests/reproductions/reader_of_empty_file_leaks_contents.py`.

- **Symptom.** A file from the library was opened with `O_TRUNC`, read, and closed without a write. After its removal a content file stayed, and `scrub` exited with 4.
- **Cause.** A regression of [the descriptor for empty files](bug-removed-file-shows-truncated-bytes.md). `open_empty_contents` took any content state for permanent. But a writer alone
  is undone by its release, and the removal then writes no record.
- **Fix.** The reader creates the file only for a later generation, a valid tail or an abandoned generation.
- **Test.** The script. **Cost.** None.
