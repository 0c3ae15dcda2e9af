# An open with O_CREAT failed with ESTALE

If another mount takes the name between the lookup and the create, the mount answers `ESTALE`, and the kernel repeats the call once. With four processes on two mounts that
create and remove one name, 2 of 283 calls lost both races.

| Option | Result |
|---|---|
| Answer the create with the existing file | Not built. The kernel would apply that reply's size without the inode's lock, skip `O_TRUNC`, and send `IN_CREATE` |
| Answer the repeated lookup with the inode that won | Rejected. The mount cannot prove that the kernel is repeating the call, so a later `open` could get a removed file |
| Reserve the name at its shard until that lookup | 2 of 271 still failed |
| Also make a local unlink release the directory's lock | 8 of 4,673 |
| Also ignore an [early lookup](mount-round-trips.md) of a reserved name | **0 of 3,652, with 647 lost races** |

The reservation was first taken for the whole fix, on the strength of a test with one race. But the repeated lookup needs the kernel's lock of the directory, and any local call that
waits for the reservation holds that lock until the reservation has ended. A log of the requests showed two such calls: the unlink, and a create whose early lookup had missed the file.
A rename already releases its locks after 100 ms.

**Cost.** Nothing releases the reservation early, so a lost race delays that name's next change by up to 250 ms. The test above then makes about 14 calls a second, on a loaded machine. Lock files use `O_EXCL`, which reserves nothing.
