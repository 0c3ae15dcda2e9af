#pragma once

#include <deque>
#include <map>
#include <string>
#include <utility>

#include "server/transaction/transaction_environment.h"

namespace fieldlock {

/// Executes the renames that wait for one name of this shard as one transaction, in their order of arrival.
/// Each keeps its own checks and result. A batch reports no error: a rename that cannot succeed in it is
/// declined, and the shard of its source runs it alone.
class RenameBatcher {
 public:
  explicit RenameBatcher(TransactionEnvironment& environment) : environment_(environment) {}

  [[nodiscard]] Future<DelegationResult> handle(DelegatedRename request);
  [[nodiscard]] bool is_idle() const { return queues_.empty(); }

 private:
  struct Member {
    DelegatedRename request;
    Future<DelegationResult> reply;
  };
  using Queues = std::map<std::pair<InodeId, std::string>, std::deque<Member>>;
  class Batch;

  /// Runs batches until `queue` is empty, and erases it.
  Task<> drain_queue(Queues::iterator queue);
  Task<> run_batch(const Target& destination, std::deque<Member>& queue);

  TransactionEnvironment& environment_;
  Queues queues_;  ///< By destination.
  TaskScope tasks_;
};

}  // namespace fieldlock
