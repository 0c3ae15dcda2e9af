#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "server/locking/issuer/scatter_lock_table.h"
#include "server/mesh/routing/router.h"
#include "server/totals/statistics_snapshots.h"

namespace fieldlock {

/// Answers reads of directory statistics by gathering the contributors' counters. A gather writes nothing, so
/// a crash inside one loses nothing.
class Gatherer {
 public:
  using ContributorLister = std::function<std::vector<ShardId>(InodeId directory)>;
  using ChangeWaiter = std::function<Task<>(InodeId directory)>;

  Gatherer(ServerContext context, Router& router, ShardNamespace& space,
           ContributorLister list_prepared_contributors, ChangeWaiter wait_for_acknowledged_changes)
      : context_(context),
        router_(router),
        space_(space),
        list_prepared_contributors_(std::move(list_prepared_contributors)),
        wait_for_acknowledged_changes_(std::move(wait_for_acknowledged_changes)) {}

  /// Waits for a gather that starts after this call. Yields nothing if the directory does not exist.
  [[nodiscard]] Future<std::optional<DirstatGroup>> read_statistics(InodeId directory) {
    return locks_.read_statistics(directory);
  }

  Task<Contribution> handle(ContributionRead request);
  [[nodiscard]] bool is_gathering(InodeId directory) const { return locks_.is_gathering(directory); }

 private:
  Task<std::optional<DirstatGroup>> gather(InodeId directory);
  /// Includes every change of this shard that is acknowledged now. Its row includes the contributors of
  /// prepared transactions, whose shards may already have acknowledged changes.
  Task<StatisticsShare> read_local_share(InodeId directory);

  ServerContext context_;
  Router& router_;
  ShardNamespace& space_;
  ContributorLister list_prepared_contributors_;
  ChangeWaiter wait_for_acknowledged_changes_;
  StatisticsSnapshots snapshots_{context_.scheduler, space_};
  ScatterLockTable locks_{context_.scheduler, std::bind_front(&Gatherer::gather, this)};
};

}  // namespace fieldlock
