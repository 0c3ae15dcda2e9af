# Bug: a compute node's guessed handle bypasses the permissions of ancestors

State: open. Script: `guessed_handle_bypasses_ancestors`. Recorded as a limit of the design; a model reproduced it on 0.3.0.

- **Symptom.** With root squashed, a compute node read an xattr of a 0644 file beneath a 0700 directory of root, by its inode number.
- **Cause.** Inode numbers are counters, and only a single user's handles have their ancestors checked.
- **Rejected on paper.** That check for every role: a mount's open files and working directories must keep working beneath a closed ancestor, and a file with several links has no one chain of ancestors.
- **Untried.** A lookup returns a keyed hash of the inode and the certificate, which each call by handle must carry. The public handle type is an inode number, so that changes the libraries' interfaces.
