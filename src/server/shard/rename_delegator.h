#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>
#include <utility>

#include "server/shard/result_service.h"
#include "server/transaction/cancellation.h"
#include "server/transaction/transaction_environment.h"

namespace fieldlock {

/// Hands renames whose destination is contended to the RenameBatcher of that name's shard.
///
/// A delegation holds no lock and journals nothing. This shard is a participant of the batch: under the lock
/// of the source name it confirms that the rename is still awaited and has no result, and it stores the
/// result.
class RenameDelegator {
 public:
  explicit RenameDelegator(TransactionEnvironment& environment) : environment_(environment) {}

  /// The other methods require this of their `mutation`.
  [[nodiscard]] bool can_delegate(const Mutation& mutation) const;
  /// Returns whether a recent batch had other renames onto the destination of `mutation`.
  [[nodiscard]] bool is_contended(const Mutation& mutation) const;

  /// Yields the index whose commit makes the successful rename durable. Yields nothing if no batch has
  /// executed it or will. The arguments must outlive the task.
  Task<std::optional<LogIndex>> delegate_rename(const Mutation& mutation, ResultSearch& search,
                                                Cancellation& cancellation);

 private:
  /// Yields the entry of the source name, after recalling the grants on it, unless the rename must run alone.
  Task<std::optional<EntryRow>> prepare_source(const Mutation& mutation);
  /// Yields whether a batch has committed the rename.
  Task<bool> call_batcher(const Mutation& mutation, EntryRow entry);

  TransactionEnvironment& environment_;
  absl::flat_hash_map<std::pair<InodeId, std::string>, TimePoint> contention_ends_;  ///< By destination.
  TimePoint last_contention_end_ = TimePoint::min();
};

}  // namespace fieldlock
