#include "history/counter_bounds.h"

namespace fieldlock::history {

CounterBounds::Snapshot& CounterBounds::append_snapshot(Time now) {
  if (snapshots_.back().time != now) snapshots_.push_back(snapshots_.back());
  snapshots_.back().time = now;
  return snapshots_.back();
}

void CounterBounds::announce(Range old_delta, Range new_delta, Time now) {
  if (old_delta == new_delta) return;
  if (old_delta == Range{}) ++pending_count_;
  const Range growth = subtract_ends(new_delta, old_delta);
  Snapshot& snapshot = append_snapshot(now);
  snapshot.bounds = snapshot.bounds + growth;
  snapshot.announced = snapshot.announced + growth;
}

void CounterBounds::settle(Range announced_delta, Range final_delta, Time now) {
  if (announced_delta == Range{}) return;
  --pending_count_;
  change_time_ = now;
  Snapshot& snapshot = append_snapshot(now);
  snapshot.bounds = snapshot.bounds + subtract_ends(final_delta, announced_delta);
}

void CounterBounds::narrow(std::uint64_t value, Time since, Time now) {
  const Range bounds = snapshots_.back().bounds;
  if (!is_quiet_since(since) || bounds.low == bounds.high || !bounds.contains(value)) return;
  append_snapshot(now).bounds = {static_cast<std::int64_t>(value), static_cast<std::int64_t>(value)};
}

Range CounterBounds::get_bounds(Time since) const {
  const Snapshot& before = *std::prev(std::ranges::lower_bound(snapshots_, since, {}, &Snapshot::time));
  return before.bounds + subtract_ends(snapshots_.back().announced, before.announced);
}

}  // namespace fieldlock::history
