#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace fieldlock {

/// Outcome of a call. The numeric values are part of the protocol and of the stored format.
enum class Status : std::uint8_t {
  ok,
  not_found,         ///< ENOENT
  exists,            ///< EEXIST
  access_denied,     ///< EACCES
  not_permitted,     ///< EPERM
  not_directory,     ///< ENOTDIR
  is_directory,      ///< EISDIR
  not_empty,         ///< ENOTEMPTY
  invalid_argument,  ///< EINVAL
  name_too_long,     ///< ENAMETOOLONG
  symlink_loop,      ///< ELOOP
  no_data,           ///< ENODATA
  too_many_links,    ///< EMLINK
  stale,             ///< ESTALE: the inode of a handle no longer exists.
  busy,              ///< EBUSY
  no_space,          ///< ENOSPC
  value_too_large,   ///< E2BIG
  out_of_range,      ///< ERANGE
  not_supported,     ///< EOPNOTSUPP
  file_too_large,    ///< EFBIG
  no_locks,          ///< ENOLCK
  retry,             ///< Nothing happened and nothing will.
  unknown,           ///< No result is known. The request applies wholly or not at all, possibly later.
  lock_lost,         ///< A file lock, or an explicit lock that fences this write, is gone.
  deadlock,          ///< EDEADLK
  quota_exceeded,    ///< EDQUOT
  cross_device,      ///< EXDEV: a rename or a link crosses the boundary of a quota.
  last = cross_device,
};

/// Returns "ok", an errno name such as "ENOENT", "retry", "unknown" or "lock_lost".
std::string_view get_status_name(Status status);

/// The inverse of get_status_name.
std::optional<Status> parse_status_name(std::string_view name);

/// Returns the closest errno value: 0 for ok, EAGAIN for retry, ETIMEDOUT for unknown, ENOLCK for lock_lost.
int get_errno(Status status);

}  // namespace fieldlock
