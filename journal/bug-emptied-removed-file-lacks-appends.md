# Bug: An emptied open file lacks later appends after a long pause

State: fixed. Found by an independent test of the fixes of removed files and the data directory, by a model. The script is `tests/reproductions/emptied_removed_file_lacks_appends.py`.

- **Symptom.** Mount A had a log open, saw its truncation to 0, and was paused beyond the retention. B appended and removed the log. A then read no bytes.
- **Cause.** Only the `open` gave an empty file a descriptor. A refresh that found a new, empty generation closed the old descriptor and opened none.
- **Fix.** After an open for reading, each refresh that leaves no descriptor calls `open_empty_contents`.
- **Test.** The script. **Cost.** A reader creates the content file of each empty generation that it sees.
- **Remains.** A truncation that the mount has not seen before its pause. By reading: a mount that is paused between the refresh and the creation, until that generation
  is reclaimed, leaves an empty content file. The `open` has the same race.
