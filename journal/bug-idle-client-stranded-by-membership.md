# Bug: Clients are stranded once the original servers are replaced

State: open. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `idle_client_stranded_by_membership`

A connected client that is idle during a change of membership never learns the new servers.

- Trigger: a connected session makes no call for 31 s; then `add-server` (3), `remove-server 0 1 2`, and the removed servers stop.
- Observed: a new process works, but a Python client, a batch session and a mount all keep trying the three old addresses:
  ```
  not ok: call_python after the change: RetryError(11, 'The call had no effect (no result within the timeout; server 2: Connection refused)')
  not ok: call_batch after the change: {'status': 'retry', 'message': 'no result within the timeout; server 0: Connection refused'}
  not ok: call_mount after the change: EAGAIN
  ```
- Repeated: 3 of 3. Control (one call between the addition and the removal): PASS.
- Cause (read, and consistent with the control): the server sends `ServerAddresses` only with a lease update
  (src/server/session/session_channel.cc:26-28), and an idle session stops renewing (src/client/channel.cc:245). It stays connected, but
  is told nothing, and does not reconnect when its server closes (channel.cc, `fail_over`).
- With `replace-server` on each id in turn, an idle Python client and an idle mount were stranded too (one probe).
- A second cause strands busy mounts: see busy_mount_stranded_by_membership.md.
- Found by an independent test of the client libraries, by a model that wrote none of the code.

## `busy_mount_stranded_by_membership`

After each server has been replaced in turn, a busy mount cannot lock or create files.

- Trigger: `replace-server` on ids 0, 1 and 2 in turn, beside a mount that calls chmod five times a second. No idle period is needed.
- Observed: all chmod calls succeed (104 of 104), but afterwards:
  ```
  flock gave ENOLCK; the creates gave ['EAGAIN', 'EAGAIN', 'EAGAIN', 'EAGAIN', 'EAGAIN', 'EAGAIN', 'EAGAIN', 'EAGAIN']
  ```
  A blocking `flock` did not return before the script's limit of 150 s. In a probe, idle `batch` sessions gave `retry` beside a busy session
  of the same process that worked, and a mount that had used its locks and creates 35 s before the change failed in the same way.
  `add-server` of 3 and one `remove-server` of all originals gave the same results.
- Repeated: 3 of 3. Control (server 2 stays): PASS.
- Cause (read, and consistent with the batch probe): the addresses are shared in `Cluster::Runtime`, but each session copies the server count when
  it is opened (src/client/runtime/session.cc:21), and only its own `ServerAddresses` message raises it (src/client/channel.cc:161). The mount
  opens its lock and create sessions at start (src/mount/mount.cc:73-74). They try only ids 0 to 2, though the process knows 3 to 5.
- Same mistake: every program with several sessions on one `Cluster`. See also idle_client_stranded_by_membership.md, whose cause differs.
- Found by an independent test of the client libraries, by a model that wrote none of the code.
