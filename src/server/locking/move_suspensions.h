#pragma once

#include <map>

#include "common/base/future.h"
#include "common/protocol/lock_key.h"

namespace fieldlock {

/// The directories of one shard that must keep their names until their totals have reached their entries. A
/// rename waits for that at the write barrier. A lock would deadlock, because the report then waits for a
/// name.
class MoveSuspensions {
 public:
  /// Does nothing if the moves of `directory` are suspended already.
  void suspend_moves(Scheduler& scheduler, InodeId directory, Duration timeout) {
    const auto [position, is_new] = suspensions_.try_emplace(directory);
    if (is_new)
      position->second.timeout = {scheduler, timeout, [this, directory] { resume_moves(directory); }};
  }
  void resume_moves(InodeId directory) {
    if (const auto suspension = suspensions_.extract(directory)) suspension.mapped().waiters.notify_all();
  }

  [[nodiscard]] bool is_suspended(InodeId directory) const { return suspensions_.contains(directory); }
  [[nodiscard]] bool is_blocked(const LockRequest& request) const {
    return request.intent >= LockIntent::write && request.key.get_group() == Groups::link &&
           is_suspended(request.key.inode);
  }
  /// Requires is_suspended.
  [[nodiscard]] Future<> wait_for_resumption(Scheduler& scheduler, InodeId directory) {
    return suspensions_.at(directory).waiters.wait(scheduler);
  }

 private:
  struct Suspension {
    WaitQueue waiters;
    Timer timeout;
  };

  std::map<InodeId, Suspension> suspensions_;
};

}  // namespace fieldlock
