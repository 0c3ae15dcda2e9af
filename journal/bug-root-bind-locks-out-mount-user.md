# bind by root locked the mounts' user out

**Found by** an independent test of the operator's tools, by a model. Script, which is also the test: `root_bind_locks_out_mount_user`.

**How it showed.** After root had run `bind` and the documented undo, the data directory and a bucket belonged to root with mode 700.

**Cause.** The quarantine's directories belonged to the caller, and `cp -a` applied that to their counterparts. A new `identity.toml` kept nothing of the old one.

**Fix.** Each new directory, copy and identity file takes the owner of its counterpart, and where it matters the mode. Giving everything to the data
directory's owner was rejected: where the mounts run as root, that user must not read the contents.

**Cost.** A few more system calls for each quarantined file. ACLs are not copied.
