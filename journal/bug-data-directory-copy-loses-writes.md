# Bug: Two copies of the data directory are used at once

Fixed. Found on commit 05c7f69 by an independent test of the mount's recorded and suspected faults, by a model.
The script is `tests/reproductions/data_directory_copy_loses_writes.py`.

## Symptom

With one mount on the directory and one on its copy, B read `version 1` after A's fsync of `version 2`. Neither mount logged anything.

## Cause

A mount compared only the text of `identity.toml`, which a copy shares.

## Fix

The servers record a fingerprint of that file: a hash of its inode number, and its birth time where the host can read one. The first mount
sets it, and only `data-directory bind` replaces it. Running mounts compare it at each pass, and detach.

| Option, judged without building it | Verdict |
|---|---|
| The inode number alone | Two fresh file systems easily give the file the same one |
| The change time | A `chown -R`, or a backup by hard links, would stop all new mounts |
| A token that each new mount writes to the directory and the servers | Needs no step and covers clones. But a mount that starts on a snapshot by mistake wins against all running ones, and a stale copy is accepted if no mount has started since |

## Tests

The script, which would now have passed by the refusal of its first mount, so it also checks the bind, the running mount and a rename.
`ContentServiceTest.KeepsTheFirstFingerprintOfItsDirectoryUnlessItIsReplaced`.

## Cost

A copy or a restore of the directory needs `bind`. Its file system needs stable inode numbers. Each mount makes one more call to the root's shard in each tenth of a retention.

## What remains

[A clone of the block device](bug-data-directory-clone-loses-writes.md) keeps inode numbers and birth times. Of two copies that exist at the upgrade, the first to be mounted wins.
See also [a copy by hard links](bug-linked-data-directory-copy-is-accepted.md) and [a mount that is cut off](bug-cut-off-mount-writes-after-copy-bind.md).
