#include "unit/replication/replicator_cluster.h"

#include <gtest/gtest.h>

namespace fieldlock {
namespace {

constexpr Duration polling_interval = 5ms;

}  // namespace

ReplicatorCluster::ReplicatorCluster(const ClusterOptions& options)
    : environment_{.cluster_map = options.cluster_map,
                   .initial_map = options.cluster_map,
                   .has_membership_group = options.spare_server_count > 0,
                   .replication = options.replication,
                   .has_spill_files = options.has_spill_files,
                   .max_listener_delay = options.max_listener_delay,
                   .disk = options.disk,
                   .random = std::mt19937_64{options.seed},
                   .histories = std::vector<CommitHistory>(options.cluster_map.shard_count),
                   .send_frame = std::bind_front(&ReplicatorCluster::send_frame, this),
                   .on_acquisition = std::bind_front(&ReplicatorCluster::expect_no_earlier_lease, this)},
      servers_(options.cluster_map.server_count + options.spare_server_count) {
  for (std::size_t server = 0; server < servers_.size(); ++server) start_server(server);
}

void ReplicatorCluster::start_server(std::size_t server) {
  if (is_running(server)) return;
  servers_[server].process =
      std::make_unique<ReplicatorProcess>(environment_, static_cast<ServerId>(server), get_disk(server));
}

void ReplicatorCluster::crash_server(std::size_t server) {
  servers_.at(server).process.reset();
  servers_[server].pause_end = {};
}

void ReplicatorCluster::stop_server(std::size_t server, Duration duration) {
  for (const auto step : {&Replicator::begin_stop, &Replicator::stop_groups}) {
    if (!is_running(server)) return;
    get_process(server).run();
    (get_process(server).get_replicator().*step)();
    get_process(server).run();
    run_for(duration / 2);
  }
  if (is_running(server))
    get_disk(server).stop_record = get_process(server).get_replicator().make_stop_record();
  crash_server(server);
}

void ReplicatorCluster::pause_server(std::size_t server, Duration duration) {
  servers_.at(server).pause_end = environment_.time + duration;
}

void ReplicatorCluster::swap_processes(std::size_t server) {
  duplicated_servers_.insert(static_cast<ServerId>(server));
  std::swap(servers_.at(server).disk, servers_[server].second_disk);
  std::swap(servers_[server].process, servers_[server].second_process);
}

void ReplicatorCluster::remove_second_process(std::size_t server) {
  servers_.at(server).second_process.reset();
  *servers_[server].second_disk = {};
}

void ReplicatorCluster::isolate_server(std::size_t server) {
  for (std::size_t other = 0; other < servers_.size(); ++other) {
    block_link(server, other);
    block_link(other, server);
  }
}

void ReplicatorCluster::set_load(Duration interval, std::size_t shard_count) {
  proposal_interval_ = interval;
  loaded_shard_count_ = std::min(shard_count, environment_.histories.size());
  next_proposal_time_ = environment_.time;
}

void ReplicatorCluster::request_membership_change(const MembershipChange& change) {
  for (Server& server : servers_) {
    if (!server.process || server.pause_end > environment_.time) continue;
    server.process->run();
    server.process->get_replicator().request_membership_change(change);
    server.process->run();
  }
}

void ReplicatorCluster::send_frame(ServerId sender, ServerId receiver, std::string_view frame) {
  ++environment_.counters.get("test.frames");
  std::mt19937_64& random = environment_.random;
  const auto draw_event = [&](double probability) {
    return std::bernoulli_distribution{probability}(random);
  };
  const auto draw_delay = [&](Duration max_delay) {
    return Duration{std::uniform_int_distribution{network_.min_delay.count(), max_delay.count()}(random)};
  };
  if (blocked_links_.contains({std::to_underlying(sender), std::to_underlying(receiver)}) ||
      draw_event(network_.loss_probability))
    return;
  TimePoint arrival_time = environment_.time + draw_delay(3s);
  if (!draw_event(network_.long_delay_probability)) {
    TimePoint& last_arrival_time = last_arrival_times_[{sender, receiver}];
    last_arrival_time = std::max(last_arrival_time, environment_.time + draw_delay(network_.max_delay));
    arrival_time = last_arrival_time;
  }
  frames_.emplace(arrival_time, Frame{sender, receiver, std::string{frame}});
  if (draw_event(network_.duplication_probability))
    frames_.emplace(environment_.time + draw_delay(3s), Frame{sender, receiver, std::string{frame}});
}

void ReplicatorCluster::expect_no_earlier_lease(ShardId shard, Term term) {
  for (Server& server : servers_) {
    for (ReplicatorProcess* process : {server.process.get(), server.second_process.get()}) {
      const ShardLog* log = process != nullptr ? process->find_log(shard) : nullptr;
      EXPECT_FALSE(log != nullptr && log->get_term() < term && log->has_read_lease())
          << "read leases overlap";
    }
  }
}

void ReplicatorCluster::run_next_event(TimePoint limit) {
  TimePoint time = std::min({limit, next_proposal_time_, frames_.empty() ? limit : frames_.begin()->first});
  ReplicatorProcess* due_process = nullptr;
  for (Server& server : servers_) {
    if (!server.process) continue;
    const TimePoint deadline = std::max(server.process->get_next_deadline(), server.pause_end);
    if (deadline >= time) continue;
    time = deadline;
    due_process = server.process.get();
  }
  environment_.time = std::max(environment_.time, time);
  if (due_process != nullptr) {
    due_process->run();
  } else if (!frames_.empty() && frames_.begin()->first <= time) {
    deliver_next_frame();
  } else if (next_proposal_time_ <= time) {
    propose_entries();
  }
}

void ReplicatorCluster::deliver_next_frame() {
  auto frame = frames_.extract(frames_.begin());
  const Server& receiver = servers_[std::to_underlying(frame.mapped().receiver)];
  if (receiver.pause_end > environment_.time) {
    frame.key() = receiver.pause_end;
    frames_.insert(std::move(frame));
  } else if (receiver.process) {
    receiver.process->run(frame.mapped().sender, frame.mapped().bytes);
    if (receiver.process->get_replicator().is_superseded()) {
      EXPECT_TRUE(duplicated_servers_.contains(frame.mapped().receiver)) << "a sole process exits";
      environment_.counters.record("test.superseded");
      crash_server(std::to_underlying(frame.mapped().receiver));
    }
  }
}

void ReplicatorCluster::propose_entries() {
  next_proposal_time_ += proposal_interval_;
  for (Server& server : servers_) {
    if (!server.process || server.pause_end > environment_.time) continue;
    for (std::size_t shard = 0; shard < loaded_shard_count_; ++shard)
      server.process->try_propose(static_cast<ShardId>(shard));
  }
}

void ReplicatorCluster::run_for(Duration duration) {
  const TimePoint end_time = environment_.time + duration;
  while (environment_.time < end_time) run_next_event(end_time);
}

bool ReplicatorCluster::run_until(const std::function<bool()>& condition, Duration timeout) {
  const TimePoint end_time = environment_.time + timeout;
  while (!condition()) {
    if (environment_.time >= end_time) return false;
    run_for(polling_interval);
  }
  return true;
}

bool ReplicatorCluster::run_until_balanced(Duration timeout) {
  return run_until(
      [&] {
        for (std::size_t shard = 0; shard < environment_.histories.size(); ++shard) {
          const std::size_t server =
              std::to_underlying(environment_.cluster_map.get_preferred_leader(static_cast<ShardId>(shard)));
          if (find_lease_holder(shard) != server || !is_confirmed(server)) return false;
        }
        return environment_.cluster_map.membership.phase == MembershipPhase::stable;
      },
      timeout);
}

bool ReplicatorCluster::has_converged() {
  for (std::size_t index = 0; index < environment_.histories.size(); ++index) {
    const auto shard = static_cast<ShardId>(index);
    const std::optional<std::size_t> leader = find_lease_holder(index);
    if (!leader) return false;
    // The history lacks the commits that have not reached a listener on another loop.
    const ShardLog& log = *get_process(*leader).find_log(shard);
    if (log.get_commit_index() != log.get_last_index()) return false;
    for (const ServerId voter : environment_.cluster_map.get_voters(shard)) {
      const auto& shards = get_disk(std::to_underlying(voter)).shards;
      if (!shards.contains(shard) || shards.at(shard).position.index != log.get_last_index()) return false;
    }
  }
  return true;
}

void ReplicatorCluster::expect_convergence() {
  stop_load();
  ASSERT_TRUE(run_until_balanced(20s));
  ASSERT_TRUE(
      run_until([&] { return has_converged(); }, 2 * environment_.replication.checkpoint_interval + 5s));
  for (std::size_t index = 0; index < environment_.histories.size(); ++index) {
    const auto shard = static_cast<ShardId>(index);
    const ShardContents expected_contents = environment_.histories[index].get_contents();
    for (const ServerId voter : environment_.cluster_map.get_voters(shard))
      EXPECT_TRUE(get_disk(std::to_underlying(voter)).shards.at(shard).pairs == expected_contents);
  }
}

std::optional<std::size_t> ReplicatorCluster::find_lease_holder(std::size_t shard) {
  for (std::size_t server = 0; server < servers_.size(); ++server) {
    const ShardLog* log =
        is_running(server) ? get_process(server).find_log(static_cast<ShardId>(shard)) : nullptr;
    if (log != nullptr && log->has_read_lease()) return server;
  }
  return std::nullopt;
}

bool ReplicatorCluster::has_all_leases() {
  for (std::size_t shard = 0; shard < environment_.histories.size(); ++shard) {
    if (!find_lease_holder(shard)) return false;
  }
  return true;
}

std::size_t ReplicatorCluster::get_committed_entry_count(std::size_t shard) const {
  return environment_.histories.at(shard).get_contents().size();
}

bool ReplicatorCluster::is_up(std::size_t server) {
  return is_running(server) && get_process(server).get_replicator().is_confirmed();
}

bool ReplicatorCluster::is_confirmed(std::size_t server) {
  return is_up(server) && get_process(server).get_cluster_map().membership.version ==
                              environment_.cluster_map.membership.version;
}

}  // namespace fieldlock
