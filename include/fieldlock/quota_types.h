#pragma once

// Quotas and usage. docs/guide/quotas.md says what is counted.

#include <cstddef>
#include <cstdint>
#include <limits>
#include <optional>
#include <string>

#include "fieldlock/types.h"

namespace fieldlock {

/// As a limit in SetQuota, it removes that limit.
inline constexpr std::uint64_t no_quota_limit = std::numeric_limits<std::uint64_t>::max();
/// Of one cluster.
inline constexpr std::size_t max_quota_count = 10'000;
/// A UsageReply has at most this many users, and as many groups.
inline constexpr std::size_t max_reported_owner_count = 100'000;

/// The limits and the usage of everything beneath a directory.
struct Quota {
  InodeId directory{};
  std::string path;  ///< A very long one starts with "inode:NUMBER" in place of its top.
  std::optional<std::uint64_t> file_limit;
  std::optional<std::uint64_t> byte_limit;
  std::uint64_t file_count = 0;  ///< Names of all types, subdirectories included.
  std::uint64_t byte_count = 0;
  bool is_counting = false;  ///< The quota is new, and the counts lack some directories.
};

/// What one user or one group owns.
struct OwnerUsage {
  std::uint32_t id = 0;
  std::uint64_t file_count = 0;  ///< Inodes of all types that have a name.
  std::uint64_t byte_count = 0;
  bool operator==(const OwnerUsage&) const = default;
};

}  // namespace fieldlock
