# Bug: an intact backup can never be restored

State: fixed. Script: `restore_exceeds_frame_limit`. Found by an independent test of the operator's tools, by a model that wrote none of the code.

- **Symptom.** With 3,000 directories of 1,024 fragments on one shard, every restore ended with `Connection reset by peer`. The server logged a frame of 12 MB.
- **Cause.** A block of directory rows has 1 MiB, but its translation adds each directory's parts, and all rows for one shard went into one request.
- **Fix.** `RestoreTarget::load_rows` sends at most 1.5 MiB at a time, over all shards together. A limit for each request alone would still have let 24 blocks queue more
  than a connection's 64 MiB.
- **Elsewhere.** Backup and scrub page their replies by rows and bytes, and the notes of a cut are checked against the frame limit. A `LookupQuery` of scrub is bounded
  only by its 4,096 keys. By arithmetic, its reply reaches the limit of 64 MiB only with 2,048 damaged directories that each have about 1,000 contributing shards; it is unchanged.
- **Test.** The script. **Cost.** None for ordinary blocks, which are still one round of requests.
