#pragma once

#include <cstdint>
#include <limits>
#include <mutex>
#include <unordered_map>

#include "bench/verifier.h"
#include "fieldlock/types.h"

namespace fieldlock::bench {

/// The model of a name over which jobs rename new files. Thread-safe.
class ReplacedName {
 public:
  /// On a logical clock.
  using Time = std::uint64_t;

  /// With `has_foreign_writers`, other processes replace the name too, with inodes that this one does not
  /// know.
  explicit ReplacedName(bool has_foreign_writers) : has_foreign_writers_(has_foreign_writers) {}

  void begin_replacement(InodeId inode);
  void end_replacement(InodeId inode, Outcome outcome);

  /// Returns the latest start of an acknowledged replacement.
  [[nodiscard]] Time begin_read() const;
  /// `floor` is the result of begin_read before the call that found `inode`.
  [[nodiscard]] Violation check_read(Time floor, InodeId inode) const;

 private:
  struct Replacement {
    Time start_time = 0;
    Time end_time = std::numeric_limits<Time>::max();  ///< Until it is acknowledged.
  };

  bool has_foreign_writers_;
  mutable std::mutex mutex_;
  std::unordered_map<InodeId, Replacement> replacements_;
  Time clock_ = 0;
  Time floor_ = 0;
};

}  // namespace fieldlock::bench
