"""The errors that the manual allows. Each rule names its page under docs/."""
# A call may fail until this long after a fault, while leases end and leaders change.
RECOVERY_S = 5
TIMEOUT_S = 30
QUARTER_LEASE_S = 1.5 / 4
DISCONNECTION_ERRORS = ("ENOTCONN", "ECONNABORTED", "ENOENT", "EFAULT", "EIO", "short write")
CHANGE_KINDS = ("write", "append", "punch", "truncate")


def is_error_allowed(operation, open_time, faults, changes):
    """changes are the operations that change the contents of the operation's inode."""
    near_faults = [fault for fault in faults
                   if fault.start_time < operation.end_time and open_time < fault.end_time + RECOVERY_S]
    own_kinds = {fault.kind for fault in near_faults
                 if fault.kind.endswith("mount") and fault.target == operation.mount}
    may_be_silent = "pause_mount" in own_kinds or any("server" in fault.kind for fault in near_faults)
    foreign_changes = [change for change in changes
                       if change.mount != operation.mount and change.start_time < operation.end_time]
    duration_s = operation.end_time - operation.start_time
    if "kill_mount" in own_kinds and operation.error in DISCONNECTION_ERRORS:
        return True  # The kernel has no mount to ask.
    match operation.error:
        case "EAGAIN" | "ETIMEDOUT":  # guide/mount.md, "Timeouts and signals".
            return bool(near_faults) and duration_s >= TIMEOUT_S
        case "ENOLCK":  # reference/file-locks.md, "Waiting".
            return operation.kind == "lock" and may_be_silent
        case "ESTALE":  # reference/limits.md: a write whose arguments the mount cannot read.
            return operation.interface == "io_uring" and operation.kind == "write" and bool(foreign_changes)
        case "short write":  # reference/limits.md: an append whose parts arrive late.
            is_delayed = bool(near_faults) or duration_s >= QUARTER_LEASE_S
            return operation.kind == "append" and bool(foreign_changes) and is_delayed
        case "EIO" if operation.kind == "read":  # reference/limits.md: a read beside a truncation and a writer.
            return any(change.kind == "truncate" and change.end_time > open_time for change in foreign_changes)
        case "EIO":  # guide/mount.md, "Contents": a mount that cannot answer a recall loses unpublished writes.
            return operation.kind in ("sync", "lock", *CHANGE_KINDS) and may_be_silent
    return False
