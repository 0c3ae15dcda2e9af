# Bug: An inferred group grants the setgid bit

State: open; caused by the fix of `pid_namespace_drops_groups`. Found by an independent test of the mount's fixes, by a model. Script: `inferred_group_grants_setgid`.

- **Symptom.** A member of group 2000 only, outside the mount's PID namespace, repeated `fchmod(02755)` while another mount changed the group. In 3 of 3 runs the file got group 3000 with that bit.
- **Cause (read).** `get_change_options` adds the gid that the kernel has when the request is handled. The kernel checked an earlier one, and a concurrent `stat` can deliver the new one in between.
- **Untried.** Infer the gid only if the ownership has not changed since before the kernel's check. Never inferring it would fail each such chmod by a member with `EPERM`.
