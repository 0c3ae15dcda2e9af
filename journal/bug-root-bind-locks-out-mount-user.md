# Bug: root bind locks out mount user

After root has run `bind` and the manual's undo, the mounts' user cannot use the data directory.

State: open. Found by an independent test of the operator's tools, by a model. Script: `tests/reproductions/root_bind_locks_out_mount_user.py`.
A cause that was only read in the code is a suspicion.

- Trigger: no fault. Root runs `bind` and the documented undo on the data directory of another user. The manual says "run it as the mounts' user" only of `import`.
- Observed: the directory itself goes from `1000 755` to `0 700`, a bucket from `1000 700` to `0 700`, and `identity.toml` from `1000 644` to `0 644`.
  As uid 1000, `scrub --data-directory` then gives `cannot read .../contents: Permission denied`. No mount was run as that user; it opens the directory by the same code.
- Repeated: 2 of 2. Control (uid 1000 runs the commands): PASS.
- Cause (read; the control confirms it): `Quarantine::prepare_destination` (src/cli/contents/quarantine.cc) creates `quarantine/TIME/BUCKET` as the caller with mode 700,
  and `cp -a` applies that to `DIR` and the buckets. `install_file` (src/mount/directory_identity.cc) renames a new file over `identity.toml`, and keeps none of its rights.
- Same mistake (read, not run): with root's umask at 027 or 077, `bind` alone makes `identity.toml` unreadable to the mounts.
