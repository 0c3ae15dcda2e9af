#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "server/locking/issuer/scatter_lock_table.h"
#include "server/mesh/routing/router.h"
#include "server/totals/cross_shard_change_log.h"
#include "server/totals/statistics_snapshots.h"

namespace fieldlock {

/// Answers reads of directory statistics by gathering the contributors' counters. A gather writes nothing, so
/// a crash inside one loses nothing.
class Gatherer {
 public:
  using ContributorLister = std::function<std::vector<ShardId>(InodeId directory)>;
  using ChangeWaiter = std::function<Task<>(InodeId directory)>;

  /// Registers itself as an observer of `space`, which must not change after this object is destroyed.
  Gatherer(ServerContext context, Router& router, ShardNamespace& space,
           ContributorLister list_prepared_contributors, ChangeWaiter wait_for_acknowledged_changes);

  /// Waits for a gather that starts after this call. Yields nothing if the directory does not exist.
  [[nodiscard]] Future<std::optional<DirstatGroup>> read_statistics(InodeId directory) {
    return locks_.read_statistics(directory);
  }

  Task<ContributionReply> handle(ContributionRead request);
  Task<ContributionChanges> handle(ContributionChangesRead request);
  [[nodiscard]] bool is_gathering(InodeId directory) const { return locks_.is_gathering(directory); }

 private:
  /// The contributions of all shards, each from its own instant.
  struct Contributions {
    DirectoryRow row;
    std::vector<ContributionChangesRead> change_reads;  ///< One for each contributor of `row`.
  };

  Task<std::optional<DirstatGroup>> gather(InodeId directory);
  /// Yields nothing if the directory does not exist.
  Task<std::optional<Contributions>> read_all_contributions(InodeId directory);
  /// Adds to each contribution the transactions that it lacks and another one includes. Returns false if the
  /// contributions must be read again.
  Task<bool> complete_transactions(InodeId directory, Contributions& contributions);
  /// Returns whether the directory exists, and has no contributor, even a prepared one, that `row` lacks.
  Task<bool> has_all_contributors(InodeId directory, const DirectoryRow& row);
  /// Includes every change of this shard that is acknowledged now. Its row includes the contributors of
  /// prepared transactions, whose shards may already have acknowledged changes.
  Task<StatisticsShare> read_local_share(InodeId directory);

  ServerContext context_;
  Router& router_;
  ShardNamespace& space_;
  ContributorLister list_prepared_contributors_;
  ChangeWaiter wait_for_acknowledged_changes_;
  StatisticsSnapshots snapshots_{context_.scheduler, space_};
  CrossShardChangeLog change_log_{context_.scheduler, space_};
  ScatterLockTable locks_{context_.scheduler, std::bind_front(&Gatherer::gather, this)};
};

}  // namespace fieldlock
