# Bug: gaps in the guarantees of backups and imports

State: fixed. Each script is also the test. Found by independent tests of the operator's tools and of the recorded faults, by models that wrote none of the code.

| Script | Symptom | Cause | Fix |
|---|---|---|---|
| `backup_is_named_while_empty` | A killed backup left an empty file under its final name | `publish_file` claimed the name with `O_EXCL`, and then renamed over it | `RENAME_NOREPLACE`; `link` where that is unsupported, as on NFS; a plain rename only where both are |
| `backup_version_byte_unchecked` | A backup whose version byte changed from 2 to 1 verified | No checksum covers that byte | It must agree with the header's row format, so the format is unchanged |
| `import_clamps_times` | Times outside 1678 to 2262 changed silently | They do not fit 64 bits of nanoseconds | The import reports the entry, and exits with 1 |
