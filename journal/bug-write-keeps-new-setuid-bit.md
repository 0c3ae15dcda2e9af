# Bug: A write keeps a new setuid bit

Found on commit 05c7f69 by an independent test of the mount, by a model. The scripts are in `tests/reproductions/`.

## Symptom

After root's `chown` and `chmod 4755` on another mount, the former owner's write left the bit in 40 of 40 files
(`write_keeps_new_setuid_bit`).

## Cause

The owner's writes skipped the refresh of the mode, but the owner was taken from attributes that could be 100 ms old.

## Fix

Every write by a user reads the current ownership.

## Tests

The script.

## Cost

One read for each such write, usually from the library's cache. In an outage such a write fails once the lease has ended.
