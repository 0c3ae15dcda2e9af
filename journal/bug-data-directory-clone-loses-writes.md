# Bug: A block-level clone or an overlay of the data directory is accepted

State: fixed, except for a clone that is only seconds old. The clone was recorded with [the fingerprint](bug-data-directory-copy-loses-writes.md); the overlay was a lead of an
independent test, by a model. The script, which is also the test, is `tests/reproductions/data_directory_clone_loses_writes.py`.

- **Symptom.** Mounts started on the directory, on a copy of its disk image, and on an overlayfs over its parent. Each would miss the others' writes.
- **Cause.** All three have the same inode numbers and birth times. Nothing that is stored at the time of a cloning can tell the clone from the original.
- **Fix.** Something that keeps changing: a token, made durable in the directory and then recorded on the servers by compare-and-set. Each start replaces it, and so do running mounts
  after 5 s. A directory without the recorded token is refused, and a mount on it detaches. An overlay sees the new tokens of its lower directory, so the token says whether it
  was made on an overlay. Refusing all overlays would have refused the root file system of a container. `bind` gives a clone a new `identity.toml`, and so a fingerprint that the shards can fence.
- **Races.** A reader can hold an old token. The directory keeps the previous one, and a token two steps ahead also counts, since it proves that the servers accepted a step that only this copy has.
  That also covers servers that have lost their latest entries.
- **Single users** cannot replace the token. One who learned the directory's id from release 0.2.0 could otherwise detach every mount.
- **Cost.** While any mount runs, one commit and a few syncs in the data directory in every 5 to 10 s for the whole cluster, and the same at each start. A rollback of the file system
  to a snapshot needs `bind`. On a full file system the token stays. Nothing was run on NFS.
- **Remains.** A clone that has the current token is as good as the original, and the first to replace it wins. Running mounts of the loser write until their next check.
  To refuse it, each new mount would have to wait for a running one's next replacement.
