#pragma once

#include <memory>

#include "server/transaction/participant.h"
#include "server/transaction/transaction_environment.h"

namespace fieldlock {

class QuotaManager;

/// One authority's role in quotas and in the usage by owner. docs/design/quotas.md describes the protocol.
class QuotaService {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  QuotaService(TransactionEnvironment& environment, Participant& participant);
  ~QuotaService();

  /// Takes the rows of RowKind::usage in ascending order.
  void restore_row(const KeyValue& row);
  /// Follows restore_row, and precedes all changes.
  Task<> finish_recovery();
  void start_tasks();
  [[nodiscard]] bool is_idle() const;

  Task<ShardQuotaResult> handle(ShardQuotaCall call);

 private:
  template <class Request>
  Task<ShardQuotaResult> answer_request(Request request);
  Task<RecallReply> handle(AllowanceRecall recall);
  Task<bool> handle(AllowanceGrant grant);
  Task<std::vector<Usage>> handle(QuotaUsageRead read);
  Task<OwnerUsagePage> handle(OwnerUsageRead read);
  Task<InodePlacement> handle(PlacementRead read);

  Task<> request_allowances();
  // The usage by owner lacks the inodes of an earlier release, or of a restore, until these have counted
  // them.
  [[nodiscard]] bool is_counting() const;
  Task<> count_next_inodes();
  Task<> count_remaining_inodes();

  TransactionEnvironment& environment_;
  ShardNamespace& space_ = environment_.space;
  Participant& participant_;
  std::unique_ptr<QuotaManager> manager_;  ///< Only on quota_manager_shard.
  std::uint64_t recall_count_ = 0;
  bool accepts_grant_ = false;  ///< The latest recall has had none.
  bool is_requesting_ = false;
  TaskScope tasks_;
};

}  // namespace fieldlock
