#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <map>
#include <span>
#include <vector>

#include "history/counter_bounds.h"
#include "history/register.h"

namespace fieldlock::history {

/// What one execution adds to a group of counters that are read together.
struct GroupDelta {
  static constexpr std::size_t max_counter_count = 3;
  using Ranges = std::array<Range, max_counter_count>;
  /// One link of a file. With an empty link: the whole file.
  using OrderKey = std::pair<InodeId, ParentLink>;
  using OrderKeys = absl::InlinedVector<OrderKey, 2>;

  Ranges ranges{};
  /// A read that includes this change includes each change that was acknowledged before it began, and that
  /// has one of these keys among its `produced_keys`.
  OrderKeys required_keys;
  OrderKeys produced_keys;
};

/// The changes of one group of counters. CounterBounds gives the extremes of each counter. This decides
/// whether one set of whole changes, in a permitted order, gives all values at once.
class ChangeLog {
 public:
  /// Adds a possible effect of an unfinished call.
  void announce(CallIndex index, const Call& call, const GroupDelta& delta);
  /// Replaces the possible effects by `deltas`, which were announced. Null is an execution without an effect.
  void commit(CallIndex index, const Call& call, std::span<const GroupDelta* const> deltas);
  /// Later reads include the change in their bounds.
  void settle(CallIndex index, Time now);

  /// Returns whether a read from `since` until now may return `values`. `bounds` are those of its counters,
  /// and may be fewer than the group has. With too many concurrent changes, it returns true.
  [[nodiscard]] bool may_return(std::span<const std::int64_t> values, std::span<const Range> bounds,
                                Time since) const;

 private:
  struct Change {
    Time start = 0;
    Time acknowledgement_time = max_time;  ///< Set only if it certainly has an effect here.
    Time settle_time = max_time;
    GroupDelta::Ranges announced{};  ///< As in CounterBounds::announce.
    std::vector<GroupDelta::Ranges> alternatives;
    // The keys that all alternatives have.
    GroupDelta::OrderKeys required_keys;
    GroupDelta::OrderKeys produced_keys;

    void add_alternative(const GroupDelta& delta);
    [[nodiscard]] bool requires_change(const Change& earlier) const;
  };
  class Search;

  std::map<CallIndex, Change> pending_changes_;
  std::vector<Change> settled_changes_;  ///< By settle_time.
};

}  // namespace fieldlock::history
