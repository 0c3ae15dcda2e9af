# Bug: A mount without CAP_DAC_READ_SEARCH reads zeros after a truncation elsewhere

What remained of [an earlier bug](bug-zeros-beside-remote-rewrite.md). The script and test is `unprivileged_mount_reads_zeros`.

- **Symptom.** 9 reads had zeros beside 93 truncations on another mount.
- **Cause.** The mount could not open the inode by its handle, and so could neither read nor lower the kernel's size. It answered a short read, which the kernel padded up to that size.
- **Fix.** The threads for the size follow the inode's cached path, as the one for the ownership does. The kernel is made to discard the attributes of their lookups, because a lower size would wait for the page of the waiting read.
- **Rejected.** Failing each short read that may be padded. The mount has only an upper bound of the kernel's size, so the end of every truncated file would stay unreadable.
- **Cost.** A path walk for each correction.
- **Also.** An independent test, by a model, found that `SEEK_END` under a lock returned the old size there, so that a record followed zeros (`locked_seek_end_ignores_truncation`). The same fix ends that.
- **Remains.** A file without a cached path, such as a removed one. After `umount -l`, no mount has a path to any file.
