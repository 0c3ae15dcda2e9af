# One mode of privileges, and waits without a timeout

## Privileges

A mount for several users had fallbacks for a missing `CAP_DAC_READ_SEARCH` and for callers outside its PID namespace. They inferred a caller's groups from the
kernel's checks, and probed directory locks to recognize a rename. Nine known bugs were in them, among them wrong permits.

| Option | Result |
|---|---|
| Refuse to start outside the host's PID namespace | Rejected. A container whose processes all share the mount's namespace is correct, and the tests of the manual run so |
| Deny only other users than root from outside | Rejected. Root needs no groups, but two equal renames could both succeed without a thread id, so the probes would stay |
| Deny every outside caller, by request | Chosen. The exceptions are requests that threads of the kernel send, or that check nothing: reads, writebacks, `fsync`, `close` and `statfs` |

The capability is tested by a call of `open_by_handle_at`, not by `capget`, because a user namespace or a seccomp filter can deny the call despite the bit. Root under `unshare --map-root-user`
has one uid, and so counts as a single user. A single user's mount still runs without the capability.

## Timeouts

A write that timed out gave `EAGAIN`. Unbuffered Python takes that for a full pipe, and dropped the line without an error. Mapping it in the write handler was not enough,
because a write or a read can also send a getattr with its handle. So each request has a kind, and no request on contents replies with `EAGAIN`.

Those requests and lock calls have no timeout by default. A mount that is told to stop would then wait for ever in an outage, so its stop limits all waits to the timeout of other calls.
