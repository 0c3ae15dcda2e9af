#include "mount/inode_cache/pending_moves.h"

#include <algorithm>

#include "mount/caller/caller_state.h"
#include "mount/fuse/request_wait.h"

namespace fieldlock::mount {
namespace {

constexpr Duration max_walk_duration = 500ms;
/// Exceeds the wait for earlier renames plus the timeout of walk_in_kernel.
constexpr Duration max_move_duration = 3s;

}  // namespace

PendingMoves::Scope::Scope(PendingMoves& moves, InodeId old_parent) : moves_(moves) {
  const std::scoped_lock lock{moves_.mutex_};
  sequence_ = ++moves_.latest_sequence_;
  moves_.old_parents_.emplace(sequence_, old_parent);
}

PendingMoves::Scope::~Scope() {
  const std::scoped_lock lock{moves_.mutex_};
  moves_.old_parents_.erase(sequence_);
  moves_.condition_.notify_all();
}

void PendingMoves::start_last_walk(pid_t thread_id) { delay_renames(thread_id, max_move_duration); }

void PendingMoves::resume_last_walk(pid_t thread_id) { delay_renames(thread_id, max_walk_duration); }

void PendingMoves::delay_renames(pid_t thread_id, Duration timeout) {
  std::unique_lock lock{mutex_};
  const TimePoint now = BootClock::now();
  Walk& walk = last_walks_[thread_id];
  // The renames that have passed an expired walk count as earlier ones.
  if (walk.expiry_time <= now) walk.sequence = ++latest_sequence_;
  walk.expiry_time = now + timeout;
  has_last_walks_ = true;
  const auto is_earlier_rename = [sequence = walk.sequence](const auto& rename) {
    return rename.second.sequence < sequence && BootClock::now() < rename.second.expiry_time;
  };
  wait_until_deadline(condition_, lock,
                      [&] { return std::ranges::none_of(rename_walks_, is_earlier_rename); });
}

void PendingMoves::record_request(pid_t thread_id) {
  if (!has_rename_walks_) return;
  const std::scoped_lock lock{mutex_};
  if (rename_walks_.erase(thread_id) != 0 && has_last_walks_) condition_.notify_all();
  has_rename_walks_ = !rename_walks_.empty();
}

void PendingMoves::add_rename_walk(pid_t thread_id, std::uint64_t sequence) {
  const TimePoint now = BootClock::now();
  std::erase_if(rename_walks_, [&](const auto& rename) { return rename.second.expiry_time < now; });
  rename_walks_[thread_id] = {sequence, now + max_walk_duration};
  has_rename_walks_ = true;
}

void PendingMoves::end_walk(pid_t thread_id) {
  if (!has_last_walks_) return;
  const std::scoped_lock lock{mutex_};
  const auto has_ended = [&, now = BootClock::now()](const auto& walk) {
    return walk.first == thread_id || walk.second.expiry_time < now;
  };
  if (std::erase_if(last_walks_, has_ended) != 0) condition_.notify_all();
  has_last_walks_ = !last_walks_.empty();
}

void PendingMoves::wait_for_moves(InodeId directory, bool is_rename, pid_t thread_id) {
  std::unique_lock lock{mutex_};
  const std::uint64_t last_sequence = latest_sequence_;
  if (is_rename) add_rename_walk(thread_id, last_sequence);
  // The walk of a move can pass through the old parent.
  if ((old_parents_.empty() && last_walks_.empty()) || last_walks_.contains(thread_id) ||
      is_own_thread(thread_id))
    return;
  const auto is_conflicting_move = [&](const auto& move) {
    return move.first <= last_sequence && (is_rename || move.second == directory);
  };
  const auto is_conflicting_walk = [&](const auto& walk) {
    return is_rename && walk.second.sequence <= last_sequence && BootClock::now() < walk.second.expiry_time;
  };
  wait_until_deadline(condition_, lock, [&] {
    return std::ranges::none_of(old_parents_, is_conflicting_move) &&
           std::ranges::none_of(last_walks_, is_conflicting_walk);
  });
  if (is_rename) add_rename_walk(thread_id, last_sequence);  // Restarts its timeout.
}

}  // namespace fieldlock::mount
