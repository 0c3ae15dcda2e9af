#include "unit/replication/replicator_process.h"

#include <gtest/gtest.h>

#include <cmath>

#include "server/storage/change_batch.h"

namespace fieldlock {
namespace {

std::string make_key(LogIndex index) { return std::to_string(index); }

/// The extremes are the most likely to break a lease.
double draw_clock_rate(std::mt19937_64& random) {
  return random() % 2 == 0 ? 1.0 : 1.0 + (0.99 / clock_drift_divisor);
}

}  // namespace

ReplicatorProcess::ReplicatorProcess(ClusterEnvironment& environment, ServerId server, SimulatedDisk& disk)
    : environment_(environment),
      server_(server),
      disk_(disk),
      start_time_(environment.time),
      local_start_time_(std::chrono::seconds{environment.random() % 1000}),
      clock_rate_(draw_clock_rate(environment.random)),
      random_(environment.random()),
      journal_(scheduler_, disk, random_(), environment.disk),
      store_(scheduler_, disk, random_(), environment.disk),
      membership_store_(scheduler_, disk, random_(), environment.disk),
      spill_files_(scheduler_, std::mt19937_64{random_}(), environment.disk),
      cluster_map_(recover_cluster_map(environment.initial_map, disk)) {
  update_clock();
  Transport& transport = *this;
  LeadershipListener* listener = this;
  if (environment.max_listener_delay)
    listener = &bridged_listener_.emplace(*this, *environment.max_listener_delay);
  mesh_ = std::make_unique<Mesh>(scheduler_, transport, Peer{server, Incarnation{random_() | 1U}},
                                 max_server_count);
  replicator_ = std::make_unique<Replicator>(
      ServerContext{cluster_map_, scheduler_, *mesh_, environment.counters, random_},
      Storage{journal_, store_, disk.recover_journal(), disk.recover_store(),
              environment.has_membership_group ? &membership_store_ : nullptr, disk.is_rebuilding,
              std::nullopt, environment.has_spill_files ? &spill_files_ : nullptr, disk.stop_record},
      *listener, environment.replication);
}

ReplicatorProcess::BridgedListener::BridgedListener(ReplicatorProcess& process, Duration max_delay)
    : process_(process),
      max_delay_(max_delay),
      bridge_(process, process.scheduler_,
              std::bind_front(&BridgedListener::post_action, this, std::ref(listener_queue_)),
              std::bind_front(&BridgedListener::post_action, this, std::ref(replicator_queue_))) {}

void ReplicatorProcess::BridgedListener::post_action(ActionQueue& queue, Action action) {
  queue.actions.push_back(std::move(action));
  if (queue.timer.is_pending()) return;
  const Duration delay{std::uniform_int_distribution<Duration::rep>{1, max_delay_.count()}(process_.random_)};
  queue.timer = {process_.scheduler_, delay, [&queue] {
                   for (Action& due_action : std::exchange(queue.actions, {})) due_action();
                 }};
}

void ReplicatorProcess::BridgedListener::on_leadership_acquired(ShardId shard, ShardLog& /*log*/) {
  bridge_.begin_term(*process_.replicator_->find_replica(shard));
}

void ReplicatorProcess::BridgedListener::flush() {
  bridge_.append_proposals();
  bridge_.publish_progress();
}

void ReplicatorProcess::update_clock() {
  const auto elapsed_ns = static_cast<double>((environment_.time - start_time_).count());
  scheduler_.set_time(local_start_time_ + Duration{std::llround(elapsed_ns * clock_rate_)}, 0);
}

TimePoint ReplicatorProcess::to_simulation_time(TimePoint local_time) const {
  const auto elapsed_ns = static_cast<double>((local_time - local_start_time_).count());
  return start_time_ + Duration{std::llround(elapsed_ns / clock_rate_)};
}

TimePoint ReplicatorProcess::get_next_deadline() const {
  return to_simulation_time(scheduler_.get_next_deadline()) + 1ns;
}

void ReplicatorProcess::run(ServerId sender, std::string_view frame) {
  update_clock();
  if (!frame.empty()) {
    EXPECT_TRUE(mesh_->receive(sender, frame, [&](Peer peer, Channel /*channel*/, Decoder& decoder) {
      return replicator_->receive(peer, decoder);
    }));
  }
  scheduler_.run_ready();
  if (bridged_listener_) bridged_listener_->flush();
  replicator_->flush();
  mesh_->flush();
}

bool ReplicatorProcess::try_propose(ShardId shard) {
  const ShardLog* log = find_log(shard);
  if (log == nullptr || log->has_term_ended() || !log->is_ready_for_proposal()) return false;
  Leadership& leadership = leaderships_.at(shard);
  const Proposal& proposal = leadership.proposals.emplace_back(
      Proposal{log->get_last_index() + 1, std::to_string(random_()), environment_.time});
  ChangeBatchBuilder builder;
  builder.add({ChangeKind::insert, make_key(proposal.index), proposal.value});
  leadership.log->propose(builder.finish());
  run();
  return true;
}

const ShardLog* ReplicatorProcess::find_log(ShardId shard) {
  update_clock();
  const auto leadership = leaderships_.find(shard);
  return leadership == leaderships_.end() ? nullptr : leadership->second.log;
}

void ReplicatorProcess::send_to_server(ServerId server, std::string_view frame) {
  environment_.send_frame(server_, server, frame);
}

void ReplicatorProcess::on_leadership_acquired(ShardId shard, ShardLog& log) {
  environment_.on_acquisition(shard, log.get_term());
  EXPECT_TRUE(leaderships_.emplace(shard, Leadership{&log}).second);
  if (log.has_term_ended()) return;
  EXPECT_EQ(log.get_commit_index(), log.get_last_index());
  const auto stored = disk_.shards.find(shard);
  ShardContents contents = stored == disk_.shards.end() ? ShardContents{} : stored->second.pairs;
  for (const SharedBytes& payload : log.get_payloads_after_checkpoint()) {
    EXPECT_TRUE(
        for_each_change(*payload, [&](const Change& change) { contents.emplace(change.key, change.value); }));
  }
  environment_.histories.at(std::to_underlying(shard))
      .record_acquisition(log.get_term(), contents, to_simulation_time(log.get_predecessor_contact_bound()));
  on_progress(shard);
}

void ReplicatorProcess::on_leadership_lost(ShardId shard) { EXPECT_EQ(leaderships_.erase(shard), 1); }

void ReplicatorProcess::on_membership_learned(const Membership& membership) {
  cluster_map_.set_membership(membership);
  const Membership& latest = environment_.cluster_map.membership;
  EXPECT_TRUE(membership.version != latest.version || membership == latest) << "a version has two values";
  if (membership.version <= latest.version) return;
  environment_.cluster_map.set_membership(membership);
  if (membership.phase == MembershipPhase::stable) environment_.counters.record("test.membership_changed");
}

void ReplicatorProcess::on_progress(ShardId shard) {
  auto& [log, proposals] = leaderships_.at(shard);
  if (log->has_term_ended() && proposals.empty()) return;
  CommitHistory& history = environment_.histories.at(std::to_underlying(shard));
  history.record_contact(log->get_term(), to_simulation_time(log->get_quorum_contact_time()));
  EXPECT_TRUE(!log->has_read_lease() || log->get_term() == history.get_latest_term());
  for (; !proposals.empty() && proposals.front().index <= log->get_commit_index(); proposals.pop_front()) {
    history.record_commit(log->get_term(), make_key(proposals.front().index), proposals.front().value);
    environment_.commit_latencies.push_back(environment_.time - proposals.front().time);
  }
}

}  // namespace fieldlock
