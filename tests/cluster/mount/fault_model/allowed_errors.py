"""The errors that the manual allows. Each rule names its page under docs/."""
# A call may fail until this long after a fault, while leases end and leaders change.
RECOVERY_S = 5
TIMEOUT_S = 30
DISCONNECTION_ERRORS = ("ENOTCONN", "ECONNABORTED", "ENOENT", "EFAULT", "EIO", "short write")
CHANGE_KINDS = ("write", "append", "punch", "truncate")


def is_error_allowed(operation, open_time, faults, changes):
    """changes are the operations that change the contents of the operation's inode."""
    near_faults = [fault for fault in faults
                   if fault.start_time < operation.end_time and open_time < fault.end_time + RECOVERY_S]
    own_kinds = {fault.kind for fault in near_faults
                 if fault.kind.endswith("mount") and fault.target == operation.mount}
    may_be_silent = "pause_mount" in own_kinds or any("server" in fault.kind for fault in near_faults)
    duration_s = operation.end_time - operation.start_time
    if "kill_mount" in own_kinds and operation.error in DISCONNECTION_ERRORS:
        return True  # The kernel has no mount to ask.
    match operation.error:
        case "EAGAIN" | "ETIMEDOUT":  # guide/mount.md, "Timeouts and signals".
            return bool(near_faults) and duration_s >= TIMEOUT_S
        case "ENOLCK":  # reference/file-locks.md, "Waiting".
            return operation.kind == "lock" and may_be_silent
        case "short write":  # As for EIO: another mount has taken the lease between two requests of one call.
            return may_be_silent and any(change.mount != operation.mount and change.start_time < operation.end_time
                                         for change in changes)
        case "EFAULT":  # reference/file-locks.md, "Failures": after a lost range lock, a page fault of its file fails.
            return operation.interface == "mapping" and operation.name.endswith("locked") and may_be_silent
        case "EIO":  # guide/mount.md, "Contents": a mount that cannot answer a recall loses unpublished writes.
            return operation.kind in ("sync", "lock", *CHANGE_KINDS) and may_be_silent
    return False
