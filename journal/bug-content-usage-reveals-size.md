# Bug: any role can read sizes, stop deletions and bind the data directory

State: fixed. Scripts: `content_usage_reveals_size`, `removal_scan_blocks_deletion`, `single_user_binds_data_directory`. Found by independent tests of access control
and of the servers' and the mount's recorded faults, by models that wrote none of the code.

- **Symptoms.** Without the library, a single user read the size of root's private file with `ContentUsageRead`, and stopped all deletion of contents by continuing a `RemovalScan` for ever.
  A single user's mount bound a new cluster to its own directory, and the admin's mount was refused.
- **Cause.** `is_call_permitted` opened every `ContentCall` to every role, because every mount needs some of them.
- **Fix.** `Hello` carries the id in the data directory's `identity.toml`. A `ContentCall` needs that id or an admin, so a new kind is refused by default. The exceptions are `IdentityRead`, whose
  reply hides the id, and a compute node's first binding, unless the tree was restored with contents. `bind` and the checks of contents refuse other roles at once; a forced `bind` would otherwise have written the hidden id.
- **Not chosen.** Refusing these calls to single users stops all reclamation where only their mounts run. Refusing a compute node's first binding would add a step to most installations.
- **Remains.** Whoever can read `identity.toml` can still do all this, but can also read, fill or delete the contents directly. Releases before 0.3.0 told the id to every role, and it is not replaced at the upgrade.
- **Tests.** The scripts; `AuthorizationTest.ContentCallsNeedTheIdOfTheDataDirectory`, `.OnlyAnAdminBindsARestoredTreeAndNoSingleUserBinds`; `Mount.ASingleUsersMountLocksRemovedFilesAndDeletesContents`.
- **Cost.** A field in `Hello`. One more connection and call at the start of a restricted mount. A single user cannot make the first mount or import.
