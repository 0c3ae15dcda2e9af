#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <utility>

#include "common/protocol/shard_messages.h"
#include "server/shard/contents/file_service.h"
#include "server/shard/insertion_throttle.h"
#include "server/shard/rename_batcher.h"
#include "server/shard/rename_delegator.h"
#include "server/shard/result_service.h"
#include "server/transaction/cancellation.h"
#include "server/transaction/transaction_environment.h"

namespace fieldlock {

/// Runs client mutations, each at most once.
class MutationService {
 public:
  struct Execution {
    std::optional<MutationResult> result;  ///< Absent on the wrong shard.
    LogIndex required_index = 0;           ///< The result may be revealed once this entry has committed.
    bool is_journaled = false;
  };

  MutationService(TransactionEnvironment& environment, ResultService& results, FileService& files,
                  InsertionThrottle& insertion_throttle, std::size_t max_mutation_count)
      : environment_(environment),
        results_(results),
        files_(files),
        insertion_throttle_(insertion_throttle),
        max_mutation_count_(max_mutation_count),
        executed_count_(environment.context.counters.get("mutation.executed")) {}

  /// `request` must outlive the task. Its session server has checked it with validate_call; servers trust
  /// each other. A copy that `cancellation` drops is refused, and leaves no result.
  Task<Execution> handle(const ShardMutation& request, Cancellation& cancellation);
  [[nodiscard]] Future<DelegationResult> handle(DelegatedRename request) {
    return batcher_.handle(std::move(request));
  }
  [[nodiscard]] bool is_idle() const { return running_.empty() && batcher_.is_idle(); }

 private:
  using MutationId = std::pair<ClientId, std::uint64_t>;

  /// A coroutine of its own, so that the next mutation reuses its large frame while that is in the CPU cache.
  Task<Execution> execute(const ShardMutation& request, Cancellation& cancellation,
                          const StagedPublication* staged_publication = nullptr);
  /// For a slow rename that cannot report Status::busy, because another copy may apply. This bars all copies,
  /// and its client then sends a new mutation.
  Task<Execution> void_resent_copy(ShardMutation request);
  Task<Execution> execute_publication(const ShardMutation& request, const Publication& publication,
                                      Cancellation& cancellation);
  Task<Execution> execute_packed_publish(const ShardMutation& request, const PublishOperation& publish,
                                         Cancellation& cancellation);
  Task<Execution> stage_and_execute(const ShardMutation& request, Task<PublicationStager::Staging> stage,
                                    Cancellation& cancellation);
  [[nodiscard]] bool has_capacity(const Mutation& mutation) const;
  /// Returns false if `mutation` needs wait_for_start.
  [[nodiscard]] bool may_start(const Mutation& mutation);
  Task<> wait_for_start(const Mutation& mutation);
  Task<> wait_for_turn(ClientId client);
  Task<> wait_for_earlier_copies(MutationId id);

  TransactionEnvironment& environment_;
  ResultService& results_;
  FileService& files_;
  InsertionThrottle& insertion_throttle_;
  std::size_t max_mutation_count_;  ///< It limits `running_weight_`; see get_mutation_weight.
  std::uint64_t& executed_count_;
  RenameDelegator delegator_{environment_};
  RenameBatcher batcher_{environment_};
  /// With the later copies that wait for each. A hash table would keep the size of the largest backlog, and
  /// each access would miss the CPU cache.
  absl::btree_map<MutationId, WaitQueue> running_;
  absl::btree_map<std::uint32_t, std::size_t> user_weights_;  ///< Of `running_`, by uid.
  std::size_t running_weight_ = 0;
};

}  // namespace fieldlock
