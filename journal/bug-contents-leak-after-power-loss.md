# Bug: contents leak after power loss

After a power loss of the data directory, the contents of removed files stay, and no mount deletes them.

State: open. Found by an independent test of the operator's tools, by a model. Script: `tests/reproductions/contents_leak_after_power_loss.py`.
A cause that was only read in the code is a suspicion.

- Trigger: the data directory loses power within its file system's commit interval (5 s on ext4) after a mount has deleted contents.
- Observed, 5 retentions after the restart: `the contents of 200 removed files remain; scrub exited with 4 and 200 unknown_contents`.
- Repeated: 2 of 2. Control (syncfs before the power loss): PASS.
- Cause (read; the control fits it): `ContentStore::remove_file` (src/mount/content_store.cc) does not sync the bucket, and `Reclaimer::run_pass`
  (src/mount/reclaimer.cc) sends `RemovalErasure` at once. The erasure is durable, and the unlink is not.
