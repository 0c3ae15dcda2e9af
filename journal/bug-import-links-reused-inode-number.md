# Bug: `import` links two different files

State: fixed. Script: `import_links_reused_inode_number`. Found by an independent test of the operator's tools, by a model that wrote none of the code.

- **Symptom.** A file with several links was removed from the source during an import, and a new one got its inode number. The new file's copy had the old one's bytes and owner.
- **Cause.** Hard links were recognized by device and inode number alone.
- **Fix.** `SourceInode::read_identity` adds the birth time and the file handle, whichever the file system has. Size and mtime would not do: a file that is written between
  two of its names would silently become two inodes.
- **Test.** The script. **Cost.** Two system calls for each name of a file with several links.
