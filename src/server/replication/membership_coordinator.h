#pragma once

#include <functional>
#include <optional>

#include "server/replication/membership_learner.h"
#include "server/storage/store.h"

namespace fieldlock {

/// Commits the versions of the membership to the membership group, while this server leads that group.
class MembershipCoordinator {
 public:
  /// `are_groups_settled` returns whether every group is ready for the version after this server's.
  MembershipCoordinator(ServerContext context, Store& store, MembershipLearner& learner,
                        std::function<bool()> are_groups_settled)
      : context_(context),
        store_(store),
        learner_(learner),
        are_groups_settled_(std::move(are_groups_settled)) {}

  /// Called once in each heartbeat interval with the replica of the membership group.
  void tick(ShardReplica& replica);
  /// Does nothing unless this server is ready to commit `change` and begin_change accepts it.
  void request_change(ShardReplica& replica, const MembershipChange& change);

 private:
  struct Leadership {
    Term term{};
    std::optional<Membership> latest;  ///< The last one in the log; absent while the store is being read.
    LogIndex latest_index = 0;
    std::optional<TimePoint> settled_time;  ///< When every group was first seen settled in `latest`.
  };

  void load_membership(const ShardReplica& replica);
  void finish_loading(const std::optional<std::string>& value);
  [[nodiscard]] bool can_propose(const ShardReplica& replica) const;
  void propose_membership(ShardReplica& replica, Membership membership);

  ServerContext context_;
  Store& store_;
  MembershipLearner& learner_;
  std::function<bool()> are_groups_settled_;
  Leadership leadership_;
};

}  // namespace fieldlock
