#pragma once

#include <absl/functional/function_ref.h>

#include <compare>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "common/base/future.h"
#include "common/base/ids.h"
#include "common/protocol/lock_ranges.h"
#include "server/locking/file_lock_options.h"
#include "server/locking/range_index.h"

namespace fieldlock {

struct FileLockOwner {
  ClientId client{};
  std::uint64_t number = 0;
  auto operator<=>(const FileLockOwner&) const = default;
};

/// The ranges that an owner holds, or that one of its calls waits for.
struct OwnedRanges {
  FileLockOwner owner;
  std::uint32_t pid = 0;
  LockRanges ranges;
};

/// Returns the parts of `requested` that are stronger than `held`.
[[nodiscard]] LockRanges get_acquired_ranges(const LockRanges& held, const LockRanges& requested);

/// The holders and waiters of one kind of lock on one file.
///
/// A waiter never becomes a holder here. When its turn comes it gets an offer, which conflicts like a lock
/// until the waiter's client claims it. So a cancelled or dead waiter has nothing to release.
class FileLockTable {
 public:
  struct Hold : OwnedRanges {
    TimePoint release_notice_end_time = TimePoint::min();
  };
  /// Orders the queue.
  struct WaitKey {
    TimePoint start_time;
    ClientId client{};
    std::uint64_t wait_id = 0;
    auto operator<=>(const WaitKey&) const = default;
  };
  /// What a wait keeps over its attempts at one authority. A queued call may have returned already, so a
  /// deadlock is reported only after the clients of the other waits in the cycle have confirmed them.
  struct WaitHistory {
    std::uint64_t arrival_index = 0;  ///< From the same counter as the other indexes here.
    std::uint64_t prompt_index = 0;   ///< Of the latest poll that was answered with a request to confirm.
    /// The prompt_index at the latest attempt. The call was still waiting after it.
    std::uint64_t confirmation_index = 0;
  };
  struct Waiter : OwnedRanges {
    WaitHistory history;
    bool needs_confirmation = false;
    std::set<WaitKey> watchers;  ///< See watch_cycle.
    std::optional<TimePoint> offer_time;
    std::optional<Future<>> poll;  ///< Set at the offer, or when the waiter is removed.
  };
  struct Conflict {
    const Hold* hold = nullptr;
    LockRange range;
  };

  explicit FileLockTable(const FileLockOptions& options) : options_(options) {}

  [[nodiscard]] const std::map<FileLockOwner, Hold>& get_holds() const { return holds_; }
  [[nodiscard]] const std::map<WaitKey, Waiter>& get_waiters() const { return waiters_; }
  [[nodiscard]] const LockRanges& get_held_ranges(FileLockOwner owner) const;

  [[nodiscard]] std::optional<Conflict> find_conflict(const OwnedRanges& request) const;
  /// Returns whether a lock of an owner of `client` conflicts with `request`.
  [[nodiscard]] bool blocks_request(ClientId client, const OwnedRanges& request) const;
  /// Returns whether a lock of `owner` conflicts with a waiter of another client.
  [[nodiscard]] bool blocks_waiter(FileLockOwner owner) const;
  /// Returns whether no lock and no offer conflicts with `request`. One that has waited since
  /// `wait_start_time` also yields to earlier waiters.
  [[nodiscard]] bool is_grantable(const OwnedRanges& request, std::optional<TimePoint> wait_start_time,
                                  TimePoint now);
  /// Returns the waits through which a holder that blocks `request` waits for its owner, or none. Only those
  /// that `is_included` accepts count.
  [[nodiscard]] std::vector<WaitKey> find_cycle(
      const OwnedRanges& request, absl::FunctionRef<bool(const WaitHistory&)> is_included) const;

  /// Replaces the ranges of the owner.
  void set_hold(OwnedRanges hold);
  void record_release_notice(FileLockOwner owner, TimePoint end_time);

  void add_waiter(const WaitKey& key, OwnedRanges request, const WaitHistory& history);
  /// Ends the poll of the waiter, so that its client repeats the change.
  void request_confirmation(const WaitKey& key);
  void record_prompt(const WaitKey& key, std::uint64_t index) {
    waiters_.at(key).history.prompt_index = index;
  }
  /// Makes the waiter repeat its change when one of `cycle` has done so, or has left the queue.
  void watch_cycle(const WaitKey& key, const std::vector<WaitKey>& cycle);
  /// With `is_granted`, a hold takes over the waiter's ranges, so no other waiter can proceed.
  void remove_waiter(const WaitKey& key, bool is_granted = false);
  /// Completes the previous poll of the waiter.
  void set_poll(const WaitKey& key, const Future<>& poll);
  [[nodiscard]] std::vector<WaitKey> list_expired_offers(TimePoint now) const;

  /// Returns whether a waiter that make_offers has not visited since a change may be able to proceed.
  [[nodiscard]] bool needs_offers() const { return needs_offers_ || next_waiter_; }
  /// Visits the next slice of the waiters. A pass over all of them can compare each with all others.
  void make_offers(TimePoint now);
  /// Requests a pass if a waiter has only yielded to an earlier one, which ends without a change.
  void request_offers() { needs_offers_ = true; }
  void review_yielding_waiters() { needs_offers_ = needs_offers_ || has_yielding_waiter_; }

 private:
  /// Lets a shared request skip the entries that are only shared, of which a file may have thousands.
  template <class Key, class Entry>
  class ConflictIndex {
   public:
    void add_entry(const Key& key, const Entry& entry) {
      all_entries_.emplace(key, &entry);
      if (is_exclusive(entry)) exclusive_entries_.emplace(key, &entry);
    }
    void remove_entry(const Key& key) {
      all_entries_.erase(key);
      exclusive_entries_.erase(key);
    }
    [[nodiscard]] const std::map<Key, const Entry*>& get_all() const { return all_entries_; }
    [[nodiscard]] const std::map<Key, const Entry*>& get_candidates(const OwnedRanges& request) const {
      return is_exclusive(request) ? all_entries_ : exclusive_entries_;
    }

   private:
    static bool is_exclusive(const OwnedRanges& entry) {
      return get_strongest_mode(entry.ranges) == FileLockMode::exclusive;
    }

    std::map<Key, const Entry*> all_entries_;
    std::map<Key, const Entry*> exclusive_entries_;
  };

  [[nodiscard]] RangeIndex<FileLockOwner>& get_range_index(const LockRange& range) {
    return range.mode == FileLockMode::exclusive ? exclusive_ranges_ : shared_ranges_;
  }
  [[nodiscard]] TimePoint get_overtaking_time(TimePoint earlier_start_time, TimePoint later_start_time) const;

  const FileLockOptions& options_;
  std::map<FileLockOwner, Hold> holds_;
  std::map<WaitKey, Waiter> waiters_;
  RangeIndex<FileLockOwner> shared_ranges_;
  RangeIndex<FileLockOwner> exclusive_ranges_;
  ConflictIndex<WaitKey, Waiter> offer_index_;
  ConflictIndex<WaitKey, Waiter> blocked_index_;
  bool needs_offers_ = false;           ///< Since the start of the latest pass.
  bool has_yielding_waiter_ = false;    ///< Likewise.
  std::optional<WaitKey> next_waiter_;  ///< Of the pass in progress.
  mutable std::size_t comparison_count_ = 0;
};

}  // namespace fieldlock
