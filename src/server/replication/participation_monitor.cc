#include "server/replication/participation_monitor.h"

#include <algorithm>

#include "common/protocol/server_health.h"

namespace fieldlock {

void ParticipationMonitor::tick() {
  for (const auto& replica : replicas_)
    participation_times_[std::to_underlying(replica->get_shard())] = get_participation_time(*replica);
}

void ParticipationMonitor::probe_journal() {
  const TimePoint now = environment_.context.scheduler.get_time();
  if (now < next_probe_time_ || environment_.journal.get_sync_age() > 0s) return;
  const auto replica = std::ranges::find_if(replicas_, [](const auto& candidate) {
    return candidate->is_member() && candidate->get_state().is_confirmed;
  });
  if (replica == replicas_.end()) return;
  next_probe_time_ = now + journal_probe_interval;
  // A repetition of the current vote changes no state.
  const RaftState& state = (*replica)->get_state();
  environment_.journal.append(VoteRecord{(*replica)->get_shard(), state.term, state.voted_for});
}

bool ParticipationMonitor::is_participating() const {
  const TimePoint oldest_time = environment_.context.scheduler.get_time() - max_participation_lag;
  return environment_.journal.get_sync_age() <= max_participation_lag &&
         std::ranges::all_of(replicas_, [&](const auto& replica) {
           return !replica->is_member() || get_participation_time(*replica) >= oldest_time;
         });
}

TimePoint ParticipationMonitor::get_participation_time(const ShardReplica& replica) const {
  const TimePoint previous_time = participation_times_[std::to_underlying(replica.get_shard())];
  if (replica.is_authority()) return std::max(previous_time, replica.get_quorum_contact_time());
  const Follower* follower = replica.get_group().find_follower_role();
  if (follower == nullptr || !peers_.is_connected(follower->get_leader())) return previous_time;
  return std::max(previous_time, follower->get_caught_up_time());
}

}  // namespace fieldlock
