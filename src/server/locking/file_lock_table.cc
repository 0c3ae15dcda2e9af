#include "server/locking/file_lock_table.h"

#include <algorithm>
#include <iterator>
#include <tuple>
#include <utility>

#include "server/locking/file_lock.h"

namespace fieldlock {
namespace {

constexpr std::size_t range_search_comparison_count = 8;

/// Returns a range of `other` that conflicts with `request`, or null.
const LockRange* find_conflicting_range(const OwnedRanges& other, const OwnedRanges& request) {
  if (other.owner == request.owner) return nullptr;
  for (const LockRange& requested : request.ranges) {
    for (auto range = std::ranges::upper_bound(other.ranges, requested.start, {}, &LockRange::end);
         range != other.ranges.end() && range->start < requested.end; ++range) {
      if (!is_compatible(range->mode, requested.mode)) return &*range;
    }
  }
  return nullptr;
}

bool wakes_waiters(const LockRanges& held, const LockRanges& requested) {
  const auto select_released = [](FileLockMode old_mode, FileLockMode new_mode) {
    return get_transition(old_mode, new_mode).wakes_waiters ? old_mode : FileLockMode::unlocked;
  };
  return !combine_ranges(held, requested, select_released).empty();
}

/// Returns the elements of `left` that are not in `right`.
std::vector<LockRange> subtract_elements(const LockRanges& left, const LockRanges& right) {
  const auto get_key = [](const LockRange& range) { return std::tuple{range.start, range.end, range.mode}; };
  std::vector<LockRange> difference;
  std::ranges::set_difference(left, right, std::back_inserter(difference), {}, get_key, get_key);
  return difference;
}

}  // namespace

LockRanges get_acquired_ranges(const LockRanges& held, const LockRanges& requested) {
  return combine_ranges(held, requested, [](FileLockMode old_mode, FileLockMode new_mode) {
    return get_transition(old_mode, new_mode).is_acquisition ? new_mode : FileLockMode::unlocked;
  });
}

const LockRanges& FileLockTable::get_held_ranges(FileLockOwner owner) const {
  static const LockRanges no_ranges;
  const auto hold = holds_.find(owner);
  return hold != holds_.end() ? hold->second.ranges : no_ranges;
}

auto FileLockTable::find_conflict(const OwnedRanges& request) const -> std::optional<Conflict> {
  for (const LockRange& requested : request.ranges) {
    comparison_count_ += range_search_comparison_count;
    const FileLockOwner* owner = exclusive_ranges_.find_overlap(requested, request.owner);
    if (owner == nullptr && requested.mode == FileLockMode::exclusive)
      owner = shared_ranges_.find_overlap(requested, request.owner);
    if (owner == nullptr) continue;
    const Hold& hold = holds_.at(*owner);
    return Conflict{&hold, *find_conflicting_range(hold, request)};
  }
  return std::nullopt;
}

bool FileLockTable::blocks_request(ClientId client, const OwnedRanges& request) const {
  for (auto hold = holds_.lower_bound({client}); hold != holds_.end() && hold->first.client == client;
       ++hold) {
    if (find_conflicting_range(hold->second, request) != nullptr) return true;
  }
  return false;
}

bool FileLockTable::blocks_waiter(FileLockOwner owner) const {
  const Hold& hold = holds_.at(owner);
  return std::ranges::any_of(blocked_index_.get_candidates(hold), [&](const auto& entry) {
    return entry.first.client != owner.client && find_conflicting_range(hold, *entry.second) != nullptr;
  });
}

bool FileLockTable::is_grantable(const OwnedRanges& request, std::optional<TimePoint> wait_start_time,
                                 TimePoint now) {
  if (find_conflict(request)) return false;
  for (const auto& [key, waiter] : offer_index_.get_candidates(request)) {
    comparison_count_ += request.ranges.size();
    if (find_conflicting_range(*waiter, request) != nullptr) return false;
  }
  // An earlier waiter may be waiting for this owner.
  if (!wait_start_time || holds_.contains(request.owner)) return true;
  for (const auto& [key, waiter] : blocked_index_.get_candidates(request)) {
    if (key.start_time >= *wait_start_time) break;
    comparison_count_ += request.ranges.size();
    if (find_conflicting_range(*waiter, request) != nullptr &&
        now < get_overtaking_time(key.start_time, *wait_start_time)) {
      has_yielding_waiter_ = true;
      return false;
    }
  }
  return true;
}

// A strict order would deadlock a reader that waits for a second reader behind a writer, which Linux permits.
// The intervals double, so one of them outlasts the holders, and the writer does not starve either.
TimePoint FileLockTable::get_overtaking_time(TimePoint earlier_start_time, TimePoint later_start_time) const {
  Duration age = options_.first_overtaking_age;
  while (earlier_start_time + age < later_start_time) age *= 2;
  return earlier_start_time + age;
}

auto FileLockTable::find_cycle(const OwnedRanges& request,
                               absl::FunctionRef<bool(const WaitHistory&)> is_included) const
    -> std::vector<WaitKey> {
  const auto own_hold = holds_.find(request.owner);
  if (own_hold == holds_.end()) return {};
  // For each visited owner, its wait and the owner that blocks it.
  std::map<FileLockOwner, std::pair<WaitKey, FileLockOwner>> edges;
  edges.try_emplace(request.owner, WaitKey{}, request.owner);
  for (std::vector<const Hold*> blocking_holds{&own_hold->second}; !blocking_holds.empty();) {
    const Hold& blocking_hold = *blocking_holds.back();
    blocking_holds.pop_back();
    for (const auto& [key, waiter] : blocked_index_.get_candidates(blocking_hold)) {
      const auto hold = holds_.find(waiter->owner);
      if (hold == holds_.end() || !is_included(waiter->history) ||
          find_conflicting_range(blocking_hold, *waiter) == nullptr ||
          !edges.try_emplace(waiter->owner, key, blocking_hold.owner).second) {
        continue;
      }
      blocking_holds.push_back(&hold->second);
      if (find_conflicting_range(hold->second, request) == nullptr) continue;
      std::vector<WaitKey> cycle;
      for (FileLockOwner owner = waiter->owner; owner != request.owner; owner = edges.at(owner).second)
        cycle.push_back(edges.at(owner).first);
      return cycle;
    }
  }
  return {};
}

void FileLockTable::set_hold(OwnedRanges hold) {
  const FileLockOwner owner = hold.owner;
  if (wakes_waiters(get_held_ranges(owner), hold.ranges)) needs_offers_ = true;
  // An owner may have thousands of ranges, of which a call changes one or two.
  const LockRanges& old_ranges = get_held_ranges(owner);
  for (const LockRange& range : subtract_elements(old_ranges, hold.ranges))
    get_range_index(range).remove_range(range, owner);
  for (const LockRange& range : subtract_elements(hold.ranges, old_ranges))
    get_range_index(range).add_range(range, owner);
  holds_.erase(owner);
  if (!hold.ranges.empty()) holds_.emplace(owner, Hold{std::move(hold)});
}

void FileLockTable::record_release_notice(FileLockOwner owner, TimePoint end_time) {
  if (const auto hold = holds_.find(owner); hold != holds_.end())
    hold->second.release_notice_end_time = end_time;
}

void FileLockTable::add_waiter(const WaitKey& key, OwnedRanges request, const WaitHistory& history) {
  blocked_index_.add_entry(key, waiters_.emplace(key, Waiter{std::move(request), history}).first->second);
}

void FileLockTable::request_confirmation(const WaitKey& key) {
  const auto waiter = waiters_.find(key);
  if (waiter == waiters_.end()) return;
  waiter->second.needs_confirmation = true;
  if (waiter->second.poll) waiter->second.poll->set();
}

void FileLockTable::watch_cycle(const WaitKey& key, const std::vector<WaitKey>& cycle) {
  const std::uint64_t arrival_index = waiters_.at(key).history.arrival_index;
  for (const WaitKey& other_key : cycle) {
    Waiter& other = waiters_.at(other_key);
    if (other.history.confirmation_index > arrival_index) continue;
    request_confirmation(other_key);
    std::erase_if(other.watchers, [this](const WaitKey& watcher) { return !waiters_.contains(watcher); });
    other.watchers.insert(key);
  }
}

void FileLockTable::remove_waiter(const WaitKey& key, bool is_granted) {
  blocked_index_.remove_entry(key);
  offer_index_.remove_entry(key);
  const auto node = waiters_.extract(key);
  if (const auto& poll = node.mapped().poll) poll->set();
  for (const WaitKey& watcher : node.mapped().watchers) request_confirmation(watcher);
  if (!is_granted) needs_offers_ = true;
}

void FileLockTable::set_poll(const WaitKey& key, const Future<>& poll) {
  if (const auto previous_poll = std::exchange(waiters_.at(key).poll, poll)) previous_poll->set();
}

auto FileLockTable::list_expired_offers(TimePoint now) const -> std::vector<WaitKey> {
  std::vector<WaitKey> keys;
  for (const auto& [key, waiter] : offer_index_.get_all()) {
    if (waiter->offer_time && now - *waiter->offer_time >= options_.offer_duration) keys.push_back(key);
  }
  return keys;
}

void FileLockTable::make_offers(TimePoint now) {
  auto position = next_waiter_ ? waiters_.lower_bound(*next_waiter_) : waiters_.begin();
  if (!std::exchange(next_waiter_, std::nullopt)) needs_offers_ = has_yielding_waiter_ = false;
  for (comparison_count_ = 0; position != waiters_.end(); ++position, ++comparison_count_) {
    auto& [key, waiter] = *position;
    if (comparison_count_ >= options_.slice_comparison_count) {
      next_waiter_ = key;
      return;
    }
    if (waiter.offer_time || !is_grantable(waiter, key.start_time, now)) continue;
    waiter.offer_time = now;
    blocked_index_.remove_entry(key);
    offer_index_.add_entry(key, waiter);
    if (waiter.poll) waiter.poll->set();
  }
}

}  // namespace fieldlock
