# Bug: The copy after a dead writer drops reserved space

Found on commit 05c7f69 by an independent test of the mount's contents, by a model. Script and test: `takeover_drops_allocated_space`.

- **Symptom.** A mount allocated 16 MiB and was killed with the write lock. After the takeover and a full disk, a write of those 16 MiB returned 4,096.
- **Cause.** `SEEK_DATA` shows an allocated, unwritten range as a hole.
- **Fix.** `copy_reserved_ranges` allocates the unwritten extents that `FS_IOC_FIEMAP` lists. Without that call, as on tmpfs and NFS, it allocates the whole copy if the source's blocks cover its length.
- **Cost.** The reserved space is needed twice until the old generation is deleted.
- **Remains.** Without that call, a reservation in a file that also has holes is not found. If there is no room for the reservation, the copy goes on without it, because the file would otherwise stay unwritable.
