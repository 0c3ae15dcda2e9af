#include "mount/pending_moves.h"

#include <algorithm>

#include "mount/caller_state.h"
#include "mount/request_wait.h"

namespace fieldlock::mount {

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

void PendingMoves::wait_for_moves(InodeId directory, bool is_rename, pid_t thread_id) {
  std::unique_lock lock{mutex_};
  // The walk of a move can pass through the old parent.
  if (old_parents_.empty() || is_own_thread(thread_id)) return;
  wait_until_deadline(condition_, lock, [&, last_sequence = latest_sequence_] {
    return std::none_of(old_parents_.begin(), old_parents_.upper_bound(last_sequence),
                        [&](const auto& move) { return is_rename || move.second == directory; });
  });
}

}  // namespace fieldlock::mount
