# Bug: an open directory cannot be listed after a chmod

State: fixed. Script: `readdir_rechecks_mode`. Found by an independent test of programs on mounts, by a model that wrote none of the code.

- **Symptom.** A user opened a directory, changed its mode to 0300, and got `EACCES` from the listing. A local file system checks only at the open.
- **Cause.** The cluster checked the mode for every page.
- **Fix.** The mount sets `List::is_open`. Like `is_open_for_writing`, it replaces the check only where the certificate can act as the owner, who could change the mode anyway.
- **Tests.** The script, and `Mount.AnOpenDirectoryIsListedAfterAChmodOnlyForItsOwnersCertificate`.
- **Cost.** Two fields in the protocol.
- **Remains.** With a restricted certificate, the chmod of an owner that it cannot act as still ends a listing. The servers keep no record of opens.
