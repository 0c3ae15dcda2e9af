#include "server/replication/store_stall_policy.h"

namespace fieldlock {
namespace {

/// A peer gets at most one shard in each round, and so can report the effect on its store before the next.
constexpr Duration round_duration = 1s;

}  // namespace

void StoreStallPolicy::tick() {
  is_transferring_ = checkpointer_.is_stalled() && are_most_peers_healthy();
  if (is_transferring_ && !is_outlier_) context_.counters.record("replication.store_stalled_alone");
  is_outlier_ = is_transferring_ || (is_outlier_ && checkpointer_.is_lagging());
}

bool StoreStallPolicy::try_reserve_transfer(ServerId server) {
  if (!is_transferring_ || !peers_.has_healthy_store(server)) return false;
  if (const TimePoint now = context_.scheduler.get_time(); now >= round_end_) {
    round_end_ = now + round_duration;
    round_targets_.clear();
  }
  return round_targets_.insert(server).second;
}

bool StoreStallPolicy::are_most_peers_healthy() const {
  const auto count_peers = [&](auto predicate) {
    return std::ranges::count_if(status_peers_.get_servers(), std::bind_front(predicate, &peers_));
  };
  return 2 * count_peers(&PeerDirectory::has_healthy_store) > count_peers(&PeerDirectory::is_heard);
}

}  // namespace fieldlock
