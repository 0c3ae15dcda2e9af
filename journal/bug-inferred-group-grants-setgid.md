# Bug: An inferred group grants the setgid bit

Fixed. A regression of the fix of `pid_namespace_drops_groups`. Found by an independent test of the mount's fixes, by a model. Script: `inferred_group_grants_setgid`.

- **Symptom.** A member of group 2000 only, outside the mount's PID namespace, repeated `fchmod(02755)` while another mount changed the group. The file got group 3000 with that bit.
- **Cause.** The mount added the gid that the kernel had when the request was handled. The kernel had checked an earlier one, and a concurrent `stat` delivered the new one in between.
- **Same mistake elsewhere** (by reading). The kernel permits a chown to the cached group (`chgrp_ok`, fs/attr.c, read in Debian's Linux 6.1.197), which the mount took for membership, so an `fchown`
  could undo a chgrp. The creation of a setgid executable trusted an inferred gid of its directory.
- **Fix.** The kernel makes these checks under the inode's lock. So the mount infers a gid only if it has not changed since an earlier holder of that lock left the kernel's inode current.
  Otherwise it refreshes the inode and answers `ESTALE`. After a change of the group, a thread of the mount takes that lock at the next lookup or getattr, so calls that race with nothing succeed.
- **Failed attempt.** The first version trusted an earlier confirmation of the ownership, and the script still failed. A preempted caller applies the reply to its setattr late, which
  undoes the confirmation. So the holder of the lock refreshes again.
- **Tests.** The script, which now preempts its caller and failed after 19 and 80 rounds before the fix; `NodeTable.*`; and `pid_namespace_calls_differ` for calls after a chgrp.
- **Cost.** Such calls fail with `ESTALE` beside a chgrp. The first lookup or getattr by such a caller after a chgrp takes two more threads, and 200 ms if a call holds the inode's lock.
- **The opposite fault.** A member's write or `fallocate` cleared the setgid bit of a file that is not group-executable. Before a cached write, the kernel removes that bit for non-members with a setattr.
  So a bit that it has certainly seen, and kept, now shows membership. `pid_namespace_calls_differ` failed before. A chown and a truncation show nothing, because `fuse_setattr`
  (fs/fuse/dir.c, Linux 7.3.11) drops `ATTR_KILL_SGID` from their request. Nor does a direct write, or one that also clears setuid.
