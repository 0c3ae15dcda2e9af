#pragma once

// The sequential specification: one function for each request. It reads and writes through the execution.

#include "history/execution.h"

namespace fieldlock::history {

void execute(Execution& execution, const Create& request);
void execute(Execution& execution, const PublishFile& request);
void execute(Execution& execution, const Mkdir& request);
void execute(Execution& execution, const Symlink& request);
void execute(Execution& execution, const Link& request);
void execute(Execution& execution, const Unlink& request);
void execute(Execution& execution, const Rmdir& request);
void execute(Execution& execution, const Rename& request);

void execute(Execution& execution, const Chmod& request);
void execute(Execution& execution, const SetAcl& request);
void execute(Execution& execution, const FinishImport& request);
void execute(Execution& execution, const Chown& request);
void execute(Execution& execution, const SetSize& request);
void execute(Execution& execution, const SetTimes& request);
void execute(Execution& execution, const SetXattr& request);
void execute(Execution& execution, const RemoveXattr& request);
void execute(Execution& execution, const Lock& request);
void execute(Execution& execution, const Unlock& request);

void execute(Execution& execution, const Stat& request);
void execute(Execution& execution, const Access& request);
void execute(Execution& execution, const GetXattr& request);
void execute(Execution& execution, const ListXattr& request);
void execute(Execution& execution, const Readlink& request);
void execute(Execution& execution, const Locate& request);
void execute(Execution& execution, const Wait& request);
void execute(Execution& execution, const List& request);
void execute(Execution& execution, const Totals& request);

// QuotaChecker checks the rest of these.
void execute(Execution& execution, const SetQuota& request);
void execute(Execution& execution, const RemoveQuota& request);
void execute(Execution& execution, const GetQuota& request);
void execute(Execution& execution, const ListQuotas& request);
void execute(Execution& execution, const GetUsage& request);

/// Larger files are untracked, so that sums of sizes cannot overflow.
inline constexpr std::uint64_t max_tracked_size_bytes = std::uint64_t{1} << 44U;

/// Returns the ownership of a new inode in a directory with the ownership `parent`.
Ownership inherit_ownership(Execution& execution, const Ownership& parent, FileType type, std::uint32_t mode,
                            std::uint32_t umask);

/// Returns the result of a chown of `old`, or nothing if the caller may not make it.
std::optional<Ownership> change_owner(const Credentials& credentials, const Ownership& old,
                                      std::optional<std::uint32_t> uid, std::optional<std::uint32_t> gid);

/// Returns the sizes that `inode` may have during the call. Zero unless it is a tracked regular file.
Range get_size_range(Execution& execution, InodeId inode);
/// Orders the execution's change of `directory` with the other changes of the size and the oldest link of
/// `inode`.
void order_byte_change(Execution& execution, InodeId inode, InodeId directory);

/// Returns false if the execution ends because the xattr `name` of `inode` is not accessible.
bool require_xattr_access(Execution& execution, InodeId inode, std::string_view name,
                          std::uint32_t access_mask);

}  // namespace fieldlock::history
