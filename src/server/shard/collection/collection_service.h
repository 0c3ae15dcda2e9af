#pragma once

#include <optional>

#include "server/shard/collection/collector.h"
#include "server/shard/collection/relocator.h"
#include "server/shard/collection/store_guard.h"
#include "server/shard/collection/sweeper.h"

namespace fieldlock {

/// Frees the unneeded objects of one shard, during one term of its leader, and answers its CollectionCalls.
class CollectionService {
 public:
  CollectionService(ServerContext context, Router& router, ShardNamespace& space, ShardStore& store,
                    const CollectionOptions& options);

  /// Takes a RowKind::collection.
  void restore_row(const KeyValue& row);
  /// Follows the restoration of all rows.
  void start_tasks();

  Task<CollectionResult> handle(CollectionCall call);
  /// Returns why objects are kept that could be deleted. Only the root's shard knows.
  [[nodiscard]] std::vector<std::string> list_warnings() const;

 private:
  /// These change nothing but the pending entry.
  CollectionResult apply_request(const PermitRequest& request);
  CollectionResult apply_request(const StoreStatusRequest& request);
  CollectionResult apply_request(const AdoptionRequest& request);
  CollectionResult apply_request(const OwnershipRequest& request);
  CollectionResult apply_request(const BeginPinRequest& request);
  CollectionResult apply_request(const EndPinRequest& request);
  CollectionResult apply_request(const ErasePinRequest& request);
  CollectionResult apply_request(const PinListRequest& request);
  template <class Request>
  Task<CollectionResult> handle_request(Request request);

  PinTable pins_;
  CollectionEnvironment environment_;
  std::optional<StoreGuard> guard_;  ///< On the root's shard.
  Collector collector_{environment_};
  Relocator relocator_{environment_};
  Sweeper sweeper_{environment_};
  TaskScope tasks_;
};

}  // namespace fieldlock
