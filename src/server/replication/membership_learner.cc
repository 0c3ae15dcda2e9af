#include "server/replication/membership_learner.h"

namespace fieldlock {

bool MembershipLearner::is_needed(std::uint64_t version) const {
  return store_ != nullptr && !is_writing_ && version > environment_.context.cluster_map.membership.version;
}

void MembershipLearner::handle_version(ServerId server, std::uint64_t version) {
  const TimePoint now = environment_.context.scheduler.get_time();
  if (!is_needed(version) || now < next_request_time_) return;
  // Short, because `server` may be unable to receive, and the next status then comes from another one.
  next_request_time_ = now + 1ms;
  environment_.send(server, MembershipRequest{});
}

void MembershipLearner::learn_membership(const Membership& membership) {
  if (!is_needed(membership.version)) return;
  is_writing_ = true;
  store_->write_membership(membership, [this, membership] {
    is_writing_ = false;
    environment_.context.counters.record("membership.learned");
    on_learned_(membership);
  });
}

}  // namespace fieldlock
