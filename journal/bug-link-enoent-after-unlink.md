# Bug: `link` gives `ENOENT` after the removal of another name

State: fixed. Found by an independent test of the mount, by a model that wrote none of the code. Seen on commits 05c7f69 and 45f2245.

- Symptom: one process repeats `link` and `unlink`, beside a writer and an `fstat` loop on one mount. `link_enoent_after_unlink` printed
  `after 4 links, link returned ENOENT`.
- Cause (by reading Debian's Linux 6.1.197; not traced): a reply with the count from after the unlink's commit reaches the kernel before the unlink's own.
  `fuse_entry_unlinked` (fs/fuse/dir.c) then decrements it again, to 0. Beside writes, the kernel discards the replies that would correct it, and `vfs_link` refuses the inode.
- Fix: from the start of an unlink or a replacing rename of an inode with further links, the mount makes the kernel discard other replies' attributes
  (`PendingUnlinks`). A `stat` still reports them. That ends at the caller's next request, or 1 s after the reply. If the file is open for writing, the mount
  first brings the kernel's count up to date, because the kernel may have missed another client's link.
- Not chosen: correcting the count at the next lookup. A `link` that has passed its lookup, and waits for the inode's lock, would still see 0.
- Test: the script.
- Cost: one notification for each such reply, a thread for the unlink of a linked file that is open for writing, and one `stat` for each unlink or
  rename by a caller outside the mount's PID namespace.
- Remains: an unlinking thread that is preempted for over 1 s between the reply and the decrement.
