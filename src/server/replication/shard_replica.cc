#include "server/replication/shard_replica.h"

#include "common/base/check.h"

namespace fieldlock {
namespace {

RaftState assign_membership(RaftState state, ServerContext context, ShardId shard) {
  state.self = context.mesh.get_self().server;
  state.incarnation = context.mesh.get_self().incarnation;
  state.configuration = make_raft_configuration(context.cluster_map, shard);
  return state;
}

}  // namespace

RaftConfiguration make_raft_configuration(const ClusterMap& cluster_map, ShardId shard) {
  return {cluster_map.membership.version, cluster_map.get_voters(shard),
          cluster_map.get_outgoing_voters(shard), cluster_map.get_learners(shard),
          cluster_map.get_target_voters(shard)};
}

ShardReplica::ShardReplica(ReplicaEnvironment& environment, ShardId shard, RaftState state)
    : environment_(environment),
      shard_(shard),
      checkpoint_index_(state.log.get_base().index),
      proposal_counter_(environment.context.counters.get("replication.proposed_entries")),
      group_({*this, environment.context.scheduler, environment.context.counters, environment.context.random,
              environment.ranking, environment.timing, environment.options.pipeline},
             assign_membership(std::move(state), environment.context, shard)) {}

const Leader& ShardReplica::get_leader_role() const {
  check(is_authority_, "a ShardLog is used only until on_leadership_lost");
  return *group_.find_leader_role();
}

std::vector<SharedBytes> ShardReplica::get_payloads_after_checkpoint() const {
  return get_state().log.get_payloads(checkpoint_index_, get_last_index());
}

LogProgress ShardReplica::get_progress() const {
  const Leader& leader = get_leader_role();
  return {.commit_index = get_commit_index(),
          .checkpoint_index = checkpoint_index_,
          .proposal_limit = leader.get_proposal_limit(),
          .quorum_contact_time = leader.get_quorum_contact_time(),
          .read_lease_end = leader.get_read_lease_end(),
          .is_out_of_space = is_out_of_space(),
          .is_space_critical = is_space_critical()};
}

bool ShardReplica::is_ready_for_proposal() const { return get_leader_role().is_ready_for_proposal(); }

bool ShardReplica::has_read_lease() const { return get_leader_role().has_read_lease(); }

TimePoint ShardReplica::get_quorum_contact_time() const {
  return get_leader_role().get_quorum_contact_time();
}

TimePoint ShardReplica::get_predecessor_contact_bound() const {
  return get_leader_role().get_predecessor_contact_bound();
}

void ShardReplica::propose(SharedBytes payload) {
  check(is_authority_, "an entry is proposed only until on_leadership_lost");
  ++proposal_counter_;
  group_.find_leader_role()->propose(payload ? std::move(payload) : share_bytes({}));
  if (!timed_entry_) timed_entry_ = {get_last_index(), environment_.context.scheduler.get_time()};
  if (!std::exchange(has_unflushed_proposals_, true)) environment_.proposing_replicas.push_back(this);
}

void ShardReplica::flush() {
  has_unflushed_proposals_ = false;
  if (Leader* leader = group_.find_leader_role()) leader->flush();
}

void ShardReplica::send(ServerId server, RaftMessage message, bool is_urgent) {
  // A response would get this process confirmed again, in place of the newer one.
  if (environment_.is_superseded || environment_.is_stopped) return;
  environment_.send(server, GroupMessage{shard_, std::move(message)},
                    is_urgent ? Urgency::immediate : Urgency::deferred);
}

void ShardReplica::write_entry(LogIndex index, const LogEntry& entry) {
  SyncBatcher& journal = environment_.journal;
  journal.append(EntryRecord{shard_, index, entry.term, entry.payload});
  if (std::exchange(watched_sync_number_, journal.get_next_sync_number()) != journal.get_next_sync_number())
    journal.watch_next_sync(group_);
}

void ShardReplica::write_vote(Term term, std::optional<ServerId> voted_for) {
  environment_.journal.append(VoteRecord{shard_, term, voted_for});
}

void ShardReplica::read_retained_entries(ServerId server, LogIndex index) {
  environment_.retained_log.read_entries(
      shard_, index, [this, server, index, term = get_term()](std::vector<LogEntry> entries) {
        if (Leader* leader = group_.find_leader_role(); leader != nullptr && get_term() == term)
          leader->send_retained_entries(server, index, std::move(entries));
      });
}

void ShardReplica::on_leadership_acquired() {
  is_authority_ = true;
  environment_.has_leadership_changed = true;
  environment_.context.counters.record("replication.leadership_acquired");
  if (has_listener()) environment_.listener.on_leadership_acquired(shard_, *this);
}

void ShardReplica::on_progress() {
  if (timed_entry_ && timed_entry_->first <= get_commit_index()) {
    commit_durations_.record(environment_.context.scheduler.get_time() - timed_entry_->second);
    timed_entry_.reset();
  }
  if (has_listener()) environment_.listener.on_progress(shard_);
}

void ShardReplica::add_metrics(ReplicationMetrics& metrics, bool has_leader) const {
  if (!has_listener() || !is_member()) return;
  if (!has_leader) ++metrics.leaderless_shard_count;
  if (!is_authority_) return;
  metrics.commit_ages[shard_] =
      timed_entry_ ? environment_.context.scheduler.get_time() - timed_entry_->second : 0s;
  for (const FollowerProgress& follower : get_leader_role().get_followers())
    metrics.follower_lags[follower.server] +=
        get_commit_index() - std::min(follower.match_index, get_commit_index());
}

void ShardReplica::on_leadership_lost() {
  timed_entry_.reset();
  environment_.context.counters.record("replication.leadership_lost");
  if (has_listener()) environment_.listener.on_leadership_lost(shard_);
  is_authority_ = false;
  environment_.has_leadership_changed = true;
}

}  // namespace fieldlock
