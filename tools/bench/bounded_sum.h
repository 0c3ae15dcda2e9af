#pragma once

#include <atomic>
#include <cstdint>

#include "bench/verifier.h"

namespace fieldlock::bench {

/// Bounds a sum that concurrent calls change. A read includes every change that was acknowledged before it
/// began, and any subset of the others that started before it ended. Thread-safe.
class BoundedSum {
 public:
  /// The additions and removals of one kind, as non-negative amounts.
  struct Flow {
    std::atomic<std::int64_t> started{0};  ///< Excludes rejected changes.
    std::atomic<std::int64_t> acknowledged{0};

    void end_change(std::int64_t amount, Outcome outcome) {
      if (outcome == Outcome::applied) acknowledged += amount;
      if (outcome == Outcome::rejected) started -= amount;
    }
  };
  struct Snapshot {
    std::int64_t added = 0;
    std::int64_t removed = 0;
  };
  struct Counts {
    std::int64_t started_additions = 0;
    std::int64_t acknowledged_additions = 0;
    std::int64_t started_removals = 0;
    std::int64_t acknowledged_removals = 0;
  };

  [[nodiscard]] Counts get_counts() const {
    return {additions.started, additions.acknowledged, removals.started, removals.acknowledged};
  }
  void add_counts(const Counts& counts) {
    additions.started += counts.started_additions;
    additions.acknowledged += counts.acknowledged_additions;
    removals.started += counts.started_removals;
    removals.acknowledged += counts.acknowledged_removals;
  }

  [[nodiscard]] Snapshot begin_read() const { return {additions.acknowledged, removals.acknowledged}; }
  [[nodiscard]] std::int64_t get_lower_bound(Snapshot before) const {
    return before.added - removals.started;
  }
  [[nodiscard]] std::int64_t get_upper_bound(Snapshot before) const {
    return additions.started - before.removed;
  }

  Flow additions;
  Flow removals;
};

}  // namespace fieldlock::bench
