# Bug: A mount without CAP_DAC_READ_SEARCH reads zeros after a truncation elsewhere

What remained of [an earlier bug](bug-zeros-beside-remote-rewrite.md). The script and test is `unprivileged_mount_reads_zeros`.

- **Symptom.** 9 reads had zeros beside 93 truncations on another mount.
- **Cause.** The mount could not open the inode by its handle, and so could neither read nor lower the kernel's size. It answered a short read, which the kernel padded up to that size.
- **Fix.** The threads for the size follow the inode's cached path, as the one for the ownership does. The kernel is made to discard the attributes of their lookups, because a lower size would wait for the page of the waiting read.
- **Rejected.** Failing each short read that may be padded. The mount has only an upper bound of the kernel's size, so the end of every truncated file would stay unreadable.
- **Cost.** A path walk for each correction.
- **Also.** An independent test, by a model, found that `SEEK_END` under a lock returned the old size there, so that a record followed zeros (`locked_seek_end_ignores_truncation`). The same fix ends that.
- **Second fix.** A file without a cached path, and any file after `umount -l`, still gave zeros: 26 and 9 reads beside 100 truncations (`lazy_unmount_reads_zeros`). The threads now reopen one of the caller's descriptors through `/proc`, which needs no path.
  That costs a `statx` for each descriptor of the caller, at each correction on such a mount. A descriptor of the mount's own would keep it busy.
- **Test.** `lazy_unmount_keeps_old_size`.
- **Remains.** At a load average of 140, 2 of 17 runs of `lazy_unmount_reads_zeros` still had one read with zeros, against 0 of 16 controls. The cause was not traced. Nor does the fix reach a caller that has only a mapping, is still in its `open`, is outside the PID namespace, or may not be traced.
- **Search for that cause.** A diagnostic build logged each short read for which it could not get the kernel's size, or gave up beside a running store. In 30 runs on six overloaded cores it logged none, and no read had zeros. So nothing was changed.
  A privileged mount also [rarely has zeros](bug-zeros-beside-append-after-truncation.md) on a loaded host, so the cause may not be the missing path.
