#pragma once

// The counters behind directory statistics, and the requests that carry them.

#include <algorithm>
#include <cstdint>
#include <limits>
#include <string>

#include "common/base/clock.h"
#include "common/base/ids.h"

namespace fieldlock {

/// A signed 128-bit sum of file sizes, which no number of files overflows.
struct ByteCount {
  std::uint64_t low = 0;
  std::int64_t high = 0;

  void add(__int128 amount) {
    const __int128 sum = get() + amount;
    low = static_cast<std::uint64_t>(sum);
    high = static_cast<std::int64_t>(sum >> 64U);
  }
  [[nodiscard]] __int128 get() const { return (__int128{high} * (__int128{1} << 64U)) + low; }
  bool operator==(const ByteCount&) const = default;
};

/// One shard's counts can be negative. Only the sum over a directory's contributors has meaning.
struct Counts {
  std::int64_t file_count = 0;
  std::int64_t subdirectory_count = 0;
  ByteCount bytes;

  /// `sign` is 1 or -1.
  void add(const Counts& other, int sign = 1) {
    file_count += sign * other.file_count;
    subdirectory_count += sign * other.subdirectory_count;
    bytes.add(sign * other.bytes.get());
  }

  /// A sum may include any subset of concurrent changes, so a reply is floored at zero.
  [[nodiscard]] RecursiveTotals clamp_for_reply() const {
    const auto clamp = [](__int128 count) {
      return static_cast<std::uint64_t>(
          std::clamp<__int128>(count, 0, std::numeric_limits<std::uint64_t>::max()));
    };
    return {clamp(file_count), clamp(subdirectory_count), clamp(bytes.get())};
  }
  bool operator==(const Counts&) const = default;
};

/// What one shard has ever added to one directory.
struct Contribution {
  std::uint64_t version = 0;
  Counts direct;
  Counts nested;  ///< The accounted totals of subdirectories.
  std::int64_t mtime_ns = 0;
  std::uint64_t mtime_version = 0;  ///< The version that last changed a name.
};

/// The recursive totals of a directory. Its version is the sum of its contributions' versions.
struct VersionedTotals {
  std::uint64_t version = 0;
  Counts counts;
  bool operator==(const VersionedTotals&) const = default;
};

enum class ReportOutcome : std::uint8_t {
  accounted,  ///< Durably.
  deferred,   ///< The entry is locked or has moved; report again.
  directory_removed,
  last = directory_removed,
};

/// A contributor's committed counters, to the directory's authority.
struct ContributionReport {
  using Result = ReportOutcome;
  InodeId directory{};
  ShardId contributor{};
  Contribution contribution;
  std::uint32_t hop_count = 0;  ///< As in TotalsReport.
  bool is_urgent = false;       ///< A rollup waits for the reply.
  Duration age{};               ///< As in TotalsReport.
};

/// A directory's committed totals, to the shard that stores its entry.
struct TotalsReport {
  using Result = ReportOutcome;
  InodeId parent{};
  std::string name;
  InodeId directory{};
  VersionedTotals totals;
  /// The longest chain of reports that led to this one since a rollup was last requested.
  std::uint32_t hop_count = 0;
  /// A rollup waits for the reply, which follows once the home of `parent` has the totals.
  bool is_urgent = false;
  /// How long the oldest change that it adds may have waited, at this level and below.
  Duration age{};
};

}  // namespace fieldlock
