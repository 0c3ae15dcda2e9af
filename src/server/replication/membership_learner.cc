#include "server/replication/membership_learner.h"

namespace fieldlock {
namespace {

/// A write syncs two files and their directories.
constexpr Duration stall_duration = 1s;

}  // namespace

bool MembershipLearner::is_needed(std::uint64_t version) const {
  return store_ != nullptr && !write_start_time_ &&
         version > environment_.context.cluster_map.membership.version;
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
  write_start_time_ = environment_.context.scheduler.get_time();
  environment_.listener.on_membership_fetched(membership);
  store_->write_membership(membership, [this, membership] {
    write_start_time_.reset();
    environment_.context.counters.record("membership.learned");
    on_learned_(membership);
  });
}

Duration MembershipLearner::get_write_age() const {
  return write_start_time_ ? environment_.context.scheduler.get_time() - *write_start_time_ : Duration{};
}

bool MembershipLearner::is_stalled() const { return get_write_age() > stall_duration; }

}  // namespace fieldlock
