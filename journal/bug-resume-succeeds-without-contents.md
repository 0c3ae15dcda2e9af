# Bug: a resumed import succeeds although files lack contents

State: fixed. Script: `resume_succeeds_without_contents`. Found by an independent test of the libraries and tools, by a model that wrote none of the code.

- **Symptom.** With a volume of the source unmounted, `--resume --data-directory` exited with 0, and the files gave `EIO`.
- **Cause.** It compared the names of only incomplete directories.
- **Fix.** With `--data-directory`, it lists every directory of the copy, and reports each file without a source and without contents. The script is the test.
