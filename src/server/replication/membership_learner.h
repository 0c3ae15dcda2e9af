#pragma once

#include <functional>
#include <optional>

#include "server/replication/membership_store.h"
#include "server/replication/shard_replica.h"

namespace fieldlock {

/// Fetches newer memberships from other servers, and makes each durable before the cluster map adopts it.
class MembershipLearner {
 public:
  using Callback = std::function<void(const Membership&)>;

  /// Without a `store`, it learns nothing.
  MembershipLearner(ReplicaEnvironment& environment, MembershipStore* store, Callback on_learned)
      : environment_(environment), store_(store), on_learned_(std::move(on_learned)) {}

  /// Requests the membership of `server` if its `version` is newer.
  void handle_version(ServerId server, std::uint64_t version);
  /// `membership` is committed. It is dropped if it is not newer, or while another is being written.
  void learn_membership(const Membership& membership);
  /// Returns how long the write in flight has taken; 0 without one.
  [[nodiscard]] Duration get_write_age() const;
  /// Returns whether the write in flight has taken too long for this server to lead.
  [[nodiscard]] bool is_stalled() const;

 private:
  [[nodiscard]] bool is_needed(std::uint64_t version) const;

  ReplicaEnvironment& environment_;
  MembershipStore* store_;
  Callback on_learned_;
  std::optional<TimePoint> write_start_time_;
  TimePoint next_request_time_ = TimePoint::min();
};

}  // namespace fieldlock
