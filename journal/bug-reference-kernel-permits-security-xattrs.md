# Bug: `Mount.AgreesWithTheKernel` fails on Debian's Linux 6.1

State: fixed in the test. Found by [a run under QEMU](mount-races.md#debians-own-61197-after-release-030), by a model.

- **Symptom.** At call 356 of seed 0, uid 1000 set `security.a`. Fieldlock gave `EPERM`, and ext4 succeeded.
- **Cause.** The reference is wrong. `security_inode_setxattr` (security/security.c, read in Debian's 6.1.197) checks the capability only if no security module has answered. After a boot without `bpf` in `lsm=`, ext4 gives `EPERM` too.
- **Fix.** `KernelTree` probes whether a user can set such an xattr. Only then does it give the local directory a user's changes of `security.*` under a `trusted.` name, which needs the same capability.
  Fieldlock gets the same calls as before, and must still refuse them.
- **Result.** The test passed in a guest of `linux-image-6.1.0-61-amd64` with four cores, in 506 s, in one run.
