# Bug: Reads fail beside a direct append after another mount's truncation

State: open. A regression of [a fix](bug-zeros-beside-append-after-truncation.md) whose bug was worse. Found by an independent test of the mount's fixes, by a model. The script is `read_fails_beside_moved_direct_append`.

- **Symptom.** About 2% of the truncations gave a read `EIO`, and stalled the appender for 0.5 s.
- **Cause.** A moved append keeps reads from lowering the size, while it waits for a page that such a read has locked. It does so in the kernel's invalidations around a direct write, and in the mount's own.
- **Failed attempt.** The thread's stack and write counter showed that its call had ended, and the mount permitted lowering during its own waits. The script then passed 16 runs of 20 s. But at a load average of 150,
  `zeros_beside_append_after_remote_truncation` failed 4 of 38 runs, against 0 of 36. The guess is that the size then rises just after a padded read is answered, before its thread has copied the page.
  Zeros are worse than an error, so that was undone.
- **Not helped by** [the exemption of overwrites](bug-mapped-stress-test-gets-sigbus.md). A moved append ends beyond the new size, and the kernel raises its size to that end after the call's last invalidation. The script still fails.
