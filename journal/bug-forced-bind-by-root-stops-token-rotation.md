# Bug: After root's `bind --force`, the mounts' user cannot replace the token

State: fixed. Found by an independent test of the data directory and the import, by a model. The script, which is also the test, is `forced_bind_by_root_stops_token_rotation`.

- **Symptom.** A clone of the data directory was accepted at any later time, and the original lacked the contents that were written to it.
- **Cause.** `tokens/` got the owner of `identity.toml`, which is root after root has bound an empty directory. Mounts ignore a failed replacement.
- **Fix.** If root owns `identity.toml`, a subdirectory of root's gets the owner and mode of the data directory, and one of another user keeps its owner.
