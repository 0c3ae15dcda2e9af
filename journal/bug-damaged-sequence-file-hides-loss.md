# Bug: damaged sequence file hides loss

A SEQUENCE file with a wrong checksum counts as 0, so a sole copy silently loses synced changes.

State: open. Found by an independent test, by a model. Script: `tests/reproductions/damaged_sequence_file_hides_loss.py`.
A cause that was only read in the code is a suspicion.

- Observed: `100 of 200 acknowledged files give ENOENT; the log mentions damage: False`. Scrub reports `0 problems`.
- Repeated: 4 of 4. Control (`SEQUENCE` is intact): PASS, the server exits with `the synced records 168 to 268 are corrupt or missing`.
- Cause (confirmed by the control): src/server/storage/sequence_mark.cc, `read_sequence`, returns 0 for a wrong checksum and for a short or absent file.
  `SegmentDirectory::recover` then takes any missing end of the journal for a torn write.
- Same mistake: the store's mark (rocks_database.cc:116). With a damaged mark and a truncated manifest the server starts, but two attempts lost nothing:
  once the journal still had the records, and once a missing table was detected.
