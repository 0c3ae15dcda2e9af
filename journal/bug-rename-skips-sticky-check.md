# Bug: Guessed lookups skip the kernel's checks

Found on commit 05c7f69 by an independent test of programs on mounts, by a model. The scripts are in `tests/reproductions/`.

## Symptom

- `rename_skips_sticky_check`: uid 0 without capabilities replaced another user's file in a sticky directory.
- `create_through_symlink_estale`: `echo >> link` gave `ESTALE` in 30 of 30 opens, with no race.
- `lookup_waits_for_unrelated_create`: a `stat` waited 5.5 s for a create in another directory.

## Cause

To shorten the time under a directory's lock, the mount answered the lookup of a new name and of a rename's target as absent, without a call
([mount-creates.md](mount-creates.md)). The kernel then skipped `may_delete`, and a wrong guess used up its one retry. Deferred creates gave
the kernel an alias for the node id, so each lookup of a file that might be one of them waited for all of them.

## Fix

The guesses, the early lookup of a rename's source, deferred creates, aliases, the detection of watchers and the cached credentials are
deleted.

## Tests

The first two scripts, `MountCreate.AnOpenWithCreateFollowsASymlinkThatAnotherMountHasCreated` and
`MountInode.AStatWaitsForNoChangeOfAnotherFile`.

`MountCreate.AFileTakesTwoCallsAndItsRenameTwoMore` counted the deleted design's calls, and failed now and then on a stalled host. Its
replacement counts commits and reads separately, on one server with a lease of 60 s, where no grant ends and no session moves. Only the
write lock's timers can change a count, each by the number of its periods in the measured run. The variants with concurrent creators, and
the assertions on aliases, have no subject now.

## Cost

A new file takes 4 calls in place of 2, and 7 in place of 4 with its rename. Creates in one directory of one mount no longer overlap. A
trial of this change published 99 to 128 files/s from twelve processes on a loaded machine, for 192 to 301 before. So the target of 250
files/s for each mount is probably missed.

## Rejected options and what remains

A guard for each symptom would have kept the guess, and the kernel has further checks that depend on the lookup: security modules and
`inotify` events.
