#include "history/change_log.h"

#include <bitset>
#include <ranges>

namespace fieldlock::history {
namespace {

using Ranges = GroupDelta::Ranges;

// The search is a subset sum problem, so these bound its time for one read.
constexpr std::size_t max_change_count = 32;
constexpr std::size_t max_alternative_count = 8;
constexpr std::size_t max_step_count = 4096;

Ranges combine_ranges(Ranges left, const Ranges& right, auto combine) {
  std::ranges::transform(left, right, left.begin(), combine);
  return left;
}

Ranges add_ranges(const Ranges& left, const Ranges& right) {
  return combine_ranges(left, right, std::plus{});
}

Ranges unite_ranges(const Ranges& left, const Ranges& right) {
  return combine_ranges(left, right, std::mem_fn(&Range::unite));
}

void intersect_keys(GroupDelta::OrderKeys& keys, const GroupDelta::OrderKeys& others) {
  const auto removed =
      std::ranges::remove_if(keys, [&](auto key) { return std::ranges::count(others, key) == 0; });
  keys.erase(removed.begin(), removed.end());
}

}  // namespace

/// A depth-first search that includes or omits each change, in the order of their starts.
class ChangeLog::Search {
 public:
  Search(std::vector<const Change*> changes, std::span<const std::int64_t> values)
      : changes_(std::move(changes)),
        values_(values),
        remaining_sums_(changes_.size() + 1),
        required_(changes_.size()) {
    std::ranges::sort(changes_, {}, &Change::start);
    for (std::size_t index = changes_.size(); index-- > 0;) {
      remaining_sums_[index] = add_ranges(remaining_sums_[index + 1], changes_[index]->announced);
      for (std::size_t earlier_index = 0; earlier_index < index; ++earlier_index)
        required_[index][earlier_index] = changes_[index]->requires_change(*changes_[earlier_index]);
    }
  }

  /// `bounds` include all that the changes have announced.
  [[nodiscard]] bool find_subset(std::span<const Range> bounds) {
    Ranges sums{};
    std::ranges::transform(bounds, remaining_sums_.front(), sums.begin(), subtract_ends);
    return extend_subset(0, sums, {});
  }

 private:
  using ChangeSet = std::bitset<max_change_count>;

  bool extend_subset(std::size_t index, const Ranges& sums, ChangeSet omitted) {
    if (++step_count_ > max_step_count) return true;
    const Ranges reachable = add_ranges(sums, remaining_sums_[index]);
    for (std::size_t counter = 0; counter < values_.size(); ++counter) {
      if (values_[counter] < reachable.at(counter).low || values_[counter] > reachable.at(counter).high)
        return false;
    }
    if (index == changes_.size()) return true;
    const auto include = [&](const Ranges& ranges) {
      return extend_subset(index + 1, add_ranges(sums, ranges), omitted);
    };
    return ((required_[index] & omitted).none() &&
            std::ranges::any_of(changes_[index]->alternatives, include)) ||
           extend_subset(index + 1, sums, ChangeSet{omitted}.set(index));
  }

  std::vector<const Change*> changes_;
  std::span<const std::int64_t> values_;
  std::vector<Ranges> remaining_sums_;  ///< Of what the changes from each index on have announced.
  std::vector<ChangeSet> required_;
  std::size_t step_count_ = 0;
};

void ChangeLog::Change::add_alternative(const GroupDelta& delta) {
  if (alternatives.empty()) {
    required_keys = delta.required_keys;
    produced_keys = delta.produced_keys;
  }
  intersect_keys(required_keys, delta.required_keys);
  intersect_keys(produced_keys, delta.produced_keys);
  if (std::ranges::count(alternatives, delta.ranges) != 0) return;
  if (alternatives.size() < max_alternative_count) return alternatives.push_back(delta.ranges);
  alternatives.back() = unite_ranges(alternatives.back(), delta.ranges);
}

bool ChangeLog::Change::requires_change(const Change& earlier) const {
  return earlier.acknowledgement_time < start &&
         std::ranges::find_first_of(required_keys, earlier.produced_keys) != required_keys.end();
}

void ChangeLog::announce(CallIndex index, const Call& call, const GroupDelta& delta) {
  if (delta.ranges == Ranges{}) return;
  Change& change = pending_changes_[index];
  change.start = call.start;
  change.announced = unite_ranges(change.announced, delta.ranges);
  change.add_alternative(delta);
}

void ChangeLog::commit(CallIndex index, const Call& call, std::span<const GroupDelta* const> deltas) {
  const auto position = pending_changes_.find(index);
  if (position == pending_changes_.end()) return;
  Change& change = position->second;
  change.alternatives.clear();
  if (call.status == Status::ok) change.acknowledgement_time = call.end;
  for (const GroupDelta* delta : deltas) {
    if (delta != nullptr && delta->ranges != Ranges{}) {
      change.add_alternative(*delta);
    } else {
      change.acknowledgement_time = max_time;
    }
  }
}

void ChangeLog::settle(CallIndex index, Time now) {
  if (auto node = pending_changes_.extract(index))
    settled_changes_.emplace_back(std::move(node.mapped())).settle_time = now;
}

bool ChangeLog::may_return(std::span<const std::int64_t> values, std::span<const Range> bounds,
                           Time since) const {
  const std::span recent{std::ranges::lower_bound(settled_changes_, since, {}, &Change::settle_time),
                         settled_changes_.end()};
  if (recent.size() + pending_changes_.size() > max_change_count) return true;
  std::vector<const Change*> changes;
  for (const Change& change : recent) changes.push_back(&change);
  for (const auto& [index, change] : pending_changes_) changes.push_back(&change);
  return Search{std::move(changes), values}.find_subset(bounds);
}

}  // namespace fieldlock::history
