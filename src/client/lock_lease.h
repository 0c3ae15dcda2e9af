#pragma once

#include <cstdint>
#include <deque>
#include <expected>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "client/call_table.h"
#include "common/base/future.h"

namespace fieldlock::client {

struct SavedLockLease;

/// Sends `request` until `deadline`. Without an answer, the status is Status::retry.
Task<FileLockResult> send_file_lock_call(CallTable& calls, FileLockCall request, TimePoint deadline);

/// A session's file locks on one shard. It sends their changes in order, one batch at a time, and repeats a
/// batch until it is answered. So it always knows what the shard has journaled, except for that batch.
class LockLease {
 public:
  /// One attempt to change the ranges of an owner.
  struct Change {
    FileLock lock;
    Future<FileLockOutcome> outcome;
    Credentials credentials;
    std::uint64_t wait_id = 0;
    TimePoint wait_start_time;
    bool is_last_attempt = false;
    /// Replaces the range of an unlock: the change weakens each offset to its mode here.
    std::optional<LockRanges> max_modes;
    std::optional<LockRanges> sent_ranges;  ///< Set while the change is in flight.
  };

  LockLease(SessionContext& context, CallTable& calls, ShardId shard);

  void submit_change(std::shared_ptr<Change> change);
  /// Sets the outcome of `change` now. An unlock still applies, and an acquisition is undone.
  void abandon_change(Change& change);
  // The lease is renewed between these two, which enclose the attempts of a call that waits.
  void begin_wait() { ++wait_count_; }
  void end_wait(std::uint64_t wait_id, bool is_granted);
  /// If the owner of `wait` holds ranges on this shard, tells the shard of `wait` until withdraw_wait, and
  /// returns true.
  bool announce_wait(const FileLockWait& wait);
  /// The number of the owner of `lock` may be reused. Its waits are not announced here while it holds ranges
  /// in that file.
  void record_close(const FileLock& lock);
  void withdraw_wait(std::uint64_t wait_id) { announced_waits_.erase(wait_id); }

  [[nodiscard]] LockLeaseId get_id() const { return id_; }
  [[nodiscard]] LockFence get_fence() const { return {std::to_underlying(shard_), std::to_underlying(id_)}; }
  /// See FileLockClient::append_session_fences.
  void append_session_fences(std::vector<LockFence>& fences) const;
  /// Returns until when the locks of the owner of `lock` last, Status::lock_lost or Status::no_locks.
  [[nodiscard]] std::expected<TimePoint, Status> get_expiry_time(const FileLock& lock) const;
  /// An owner that has lost a range counts as unlocked.
  [[nodiscard]] FileLockMode get_held_mode(const FileLock& lock) const {
    if (lost_ranges_.contains(get_owner_key(lock))) return FileLockMode::unlocked;
    return get_strongest_mode(get_hold(lock).ranges);
  }
  void release_all_locks();
  /// Counts all locks as lost, and fails all changes with `status`.
  void fail_lease(Status status);
  [[nodiscard]] bool has_unanswered_requests() const {
    return !queued_changes_.empty() || !cancelled_wait_ids_.empty() || is_sending_;
  }
  void stop_sending() { is_stopped_ = true; }

  /// Needs `!has_unanswered_requests()`.
  [[nodiscard]] SavedLockLease save_state() const;
  /// Needs a new object.
  void restore_state(const SavedLockLease& saved);

 private:
  using OwnerKey = std::pair<LockedFile, std::uint64_t>;
  struct Hold {
    LockRanges ranges;
    std::uint32_t pid = 0;
  };

  [[nodiscard]] static OwnerKey get_owner_key(const FileLock& lock) {
    return {{lock.inode, lock.kind}, lock.owner};
  }
  [[nodiscard]] const Hold& get_hold(const FileLock& lock) const;
  [[nodiscard]] std::shared_ptr<Change> make_release(const OwnerKey& key, LockRanges max_modes) const;

  Task<> run_batches();
  Task<> send_batch(FileLockBatch batch);
  /// Moves queued changes to `sent_changes_`.
  [[nodiscard]] FileLockBatch take_batch();
  /// Returns nothing if `change` needs no message, and has then set its outcome.
  [[nodiscard]] std::optional<FileLockChange> prepare_change(Change& change);
  void apply_outcome(Change& change, FileLockOutcome outcome);
  /// Returns the status of an unlock that has applied.
  [[nodiscard]] Status clear_lost_ranges(const Change& change);
  void add_lost_ranges(const OwnerKey& key, const LockRanges& ranges);
  void handle_lease_loss();
  /// Forgets the holds that the batch in flight releases wholly.
  void erase_released_holds();
  /// From now until the owner has neither held nor lost ranges, the current lease fences the session.
  void add_session_fence(const OwnerKey& key);
  void erase_unused_session_fence(const OwnerKey& key);

  SessionContext& context_;
  CallTable& calls_;
  ShardId shard_;
  LockLeaseId id_{};
  std::uint64_t last_sequence_ = 0;
  TimePoint expiry_time_;
  TimePoint renewal_time_;
  std::map<OwnerKey, Hold> holds_;
  std::set<std::pair<std::uint64_t, InodeId>> range_holds_;  ///< Those of FileLockKind::range, by owner.
  std::set<std::pair<std::uint64_t, InodeId>> closed_range_holds_;  ///< A subset; see record_close.
  std::map<std::uint64_t, FileLockWait> announced_waits_;           ///< By wait id.
  bool has_unsent_wait_ = false;
  /// Ranges whose owner believes that it holds them.
  std::map<OwnerKey, LockRanges> lost_ranges_;
  std::map<OwnerKey, LockFence> session_fences_;
  std::map<LockFence, std::size_t> session_fence_counts_;  ///< Of the values of `session_fences_`.
  std::deque<std::shared_ptr<Change>> queued_changes_;
  std::vector<std::shared_ptr<Change>> sent_changes_;
  std::vector<std::uint64_t> cancelled_wait_ids_;
  std::size_t wait_count_ = 0;
  bool is_sending_ = false;
  bool is_stopped_ = false;
  Future<> wake_;
  TaskScope tasks_;
};

}  // namespace fieldlock::client
