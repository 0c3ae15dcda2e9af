# Bug: A removed file loses its writes at its last close

Found on commit 05c7f69 by an independent test of the mount, by a model. The scripts are in `tests/reproductions/`.

## Symptom

A replaced file was rewritten through a bind mount, fsynced and closed. The next open read its old bytes
(`reopened_removed_file_loses_writes`).

## Cause

An orphan's private copy belonged to its `OpenFile`, which ended at the last release, although the kernel still held the inode.

## Fix

The node keeps the `OpenFile` of a changed orphan until the kernel forgets the inode.

## Tests

The script.

## Cost

Such a file keeps its space and a descriptor while the kernel holds its inode. [A later fix](bug-removed-written-file-never-freed.md) ends that at its last use.
