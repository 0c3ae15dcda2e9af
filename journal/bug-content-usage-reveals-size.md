# Bug: Any role can read sizes, stop deletions and bind the data directory

State: open. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `content_usage_reveals_size`

A single user reads the sizes of files beneath a closed directory, by their inode numbers.

- Trigger: a single-user certificate, without the library, sends `ContentCall{ContentUsageRead}` for guessed inode numbers (up to 4,096 a call).
- Observed, 3 of 3: for a file of mode 0600 in root's directory of mode 0700, whose `stat` by handle gives EACCES, the reply has its written size:
  `the reply is 02 01 09 00 02 01 82 80 80 80 80 e0 80 18 00 00 b9 60; the size is encoded as b9 60`.
- Control (a `ReadCall` for the size on the same kind of connection): PASS; the reply is EACCES.
- Cause (from the code): `is_call_permitted` opens every `ContentCall` to all roles (src/server/session/authorization.cc), and
  `list_addressed_inodes` (session/restricted_reads.cc) returns no inode for it, so no check runs.
- Same mistake (not run): `RemovalScan` lists other users' removed inodes. With a `last_content` it also postpones `next_pass_time_`
  (shard/content_service.cc), so a user could stop all deletion of contents. `OpenFileReport` extends any file's retention.
- Found by an independent test of access control and limits, by a model that wrote none of the code.

## `removal_scan_blocks_deletion`

A single-user client postpones the deletion of all users' contents for as long as it runs.

- Observed: while a single-user certificate sends each shard a RemovalScan that continues a pass, `8 of 8 contents remain 20.0 s after their removal` (retention 2 s; root's files).
  They go about 3 s after it stops.
- Repeated: 3 of 3. Control (IdentityRead at the same rate): PASS, deleted after 2.7 s.
- Cause (predicted from the code): src/server/shard/content_service.cc:73-75. A continuation is never refused, and postpones `next_pass_time_`, so no pass of a mount starts.
  session/authorization.cc, `is_call_permitted`, lets every role send any ContentCall.
- Same mistake (not run): any role may send RemovalErasure for due records, which would leak those contents for good.
- Found by an independent test of the servers' recorded and suspected faults, by a model that wrote none of the code.

## `single_user_binds_data_directory`

A user's mount binds a new cluster to that user's directory, and locks out the operator.

- Observed: uid 1000's certificate may not even create a file (`EACCES`), but its mount binds the cluster. The admin's mount then exits with 1:
  `.../contents is not the cluster's data directory: it does not exist`. The mount process ran as root, with the user's certificate.
- Repeats: 4 of 4. Control (the user does not mount): PASS.
- `data-directory bind --force` recovers (1 run); the error message does not name it.
- Cause (by reading): `DataDirectory::attach` (src/mount/data_directory.cc) sends `DirectoryBinding` for any role, and the servers keep the first.
- Found by an independent test of the mount's recorded and suspected faults, by a model that wrote none of the code.
