#include "campaign/fault_injector.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "campaign/recorded_session.h"
#include "server/locking/file_lock_options.h"

namespace fieldlock::campaign {
namespace {

constexpr Duration recovery_timeout = 120s;

}  // namespace

const std::array<FaultInjector::Fault, 19> FaultInjector::faults{{
    {"kill-one", 5, &FaultInjector::kill_one_server},
    {"kill-minority", 3, &FaultInjector::kill_minority},
    {"kill-all", 1, &FaultInjector::kill_all_servers},
    {"wipe-disks", 3, &FaultInjector::wipe_disks},
    {"restore-old-disks", 4, &FaultInjector::restore_old_disks},
    {"pause-servers", 4, &FaultInjector::pause_servers},
    {"pause-client", 3, &FaultInjector::pause_client},
    {"partition", 3, &FaultInjector::partition_symmetrically},
    {"partition-asymmetric", 4, &FaultInjector::partition_asymmetrically},
    {"cut-off-client", 3, &FaultInjector::cut_off_client},
    {"add-server", 3, &FaultInjector::add_server, true},
    {"drain-server", 4, &FaultInjector::drain_server, true},
    {"resume-server", 12, &FaultInjector::resume_drained_server, true},
    {"remove-server", 3, &FaultInjector::remove_server, true},
    {"replace-dead-server", 4, &FaultInjector::replace_dead_server, true},
    {"slow-server", 3, &FaultInjector::slow_down_server, false, true},
    {"slow-link", 2, &FaultInjector::delay_link, false, true},
    {"lossy-link", 2, &FaultInjector::lose_packets, false, true},
    {"restart-beside-dead-server", 3, &FaultInjector::restart_beside_dead_server, false, true},
}};

std::vector<std::string> list_fault_names(bool includes_gray_faults) {
  std::vector<std::string> names;
  for (const auto& fault : FaultInjector::faults) {
    if (includes_gray_faults || !fault.is_gray) names.emplace_back(fault.name);
  }
  return names;
}

FaultInjector::FaultInjector(ControlledCluster& cluster, std::vector<ChildProcess*> clients,
                             std::uint64_t seed, std::ostream& log, FaultCounts& counts)
    : cluster_(cluster),
      clients_(std::move(clients)),
      random_(seed),
      log_(log),
      counts_(counts),
      failure_tolerance_(get_max_failure_tolerance(cluster.get_server_count())),
      membership_(make_initial_membership(std::vector<std::string>(cluster.get_server_count()),
                                          failure_tolerance_)) {}

void FaultInjector::inject_faults(const std::vector<std::string>& fault_names, TimePoint end_time) {
  std::vector<std::uint32_t> weights;
  for (const Fault& fault : faults)
    weights.push_back(fault.weight * std::ranges::count(fault_names, fault.name));
  while (BootClock::now() < end_time) {
    const Fault& fault = faults.at(random_.pick_weighted(weights));
    const Hosts hosts = (this->*fault.inject)();
    if (!hosts.empty()) {
      ++counts_[std::string{fault.name}];
      log_event(fmt::format("{} {}", fault.name, hosts));
    }
    // Short gaps overlap faults with each other and with recovery; long gaps let the load make progress.
    // A membership change has no gap, so that it does not lower the rate of the other faults.
    const Duration gap = random_.draw_duration(
        0s, hosts.empty() || fault.is_membership_change ? 50ms : random_.pick<Duration>({1s, 3s, 6s}));
    for (const TimePoint next_time = std::min(end_time, BootClock::now() + gap);
         BootClock::now() < next_time;) {
      run_repairs_due(BootClock::now());
      advance_change();
      check_servers_running();
      std::this_thread::sleep_for(10ms);
    }
  }
}

void FaultInjector::heal_cluster() {
  run_repairs_due(TimePoint::max());
  const auto is_recovered = [&] {
    advance_change();
    check_servers_running();
    return !pending_change_ && cluster_.is_healthy(get_non_member_states());
  };
  if (!wait_until(is_recovered, recovery_timeout)) {
    throw std::runtime_error(
        fmt::format("the healed cluster is not up after {} s; pending membership change: {}",
                    recovery_timeout / 1s, pending_change_ ? pending_change_->format_progress() : "none"));
  }
  log_event("all servers are up");
}

void FaultInjector::check_servers_running() const {
  for (const std::uint32_t server : list_running_servers()) {
    if (!cluster_.is_running(server))
      throw std::runtime_error(fmt::format("server {} exited by itself", server));
  }
}

FaultInjector::Hosts FaultInjector::kill_one_server() {
  return kill_servers(draw_subset(list_running_servers(), 1));
}

FaultInjector::Hosts FaultInjector::kill_minority() {
  return kill_servers(draw_subset(list_running_servers(), failure_tolerance_));
}

FaultInjector::Hosts FaultInjector::kill_all_servers() {
  return has_dead_member_ ? Hosts{} : kill_servers(list_running_servers());
}

FaultInjector::Hosts FaultInjector::wipe_disks() {
  Hosts servers = kill_servers_for_bad_disks(list_running_servers());
  for (const std::uint32_t server : servers) cluster_.wipe_server(server);
  return servers;
}

FaultInjector::Hosts FaultInjector::restore_old_disks() {
  Hosts candidates = list_running_servers();
  std::erase_if(candidates, [&](std::uint32_t server) { return !servers_with_data_copy_.contains(server); });
  if (servers_with_data_copy_.empty()) log_event(fmt::format("kill for a copy {}", kill_one_server()));
  Hosts servers = kill_servers_for_bad_disks(candidates);
  for (const std::uint32_t server : servers) cluster_.restore_data_copy(server);
  return servers;
}

FaultInjector::Hosts FaultInjector::pause_servers() {
  Hosts servers = draw_minority(list_running_servers());
  for (const std::uint32_t server : servers) {
    cluster_.pause_server(server);
    schedule_repair(draw_fault_duration(), fmt::format("resume {}", server), [this, server] {
      if (!killed_servers_.contains(server)) cluster_.resume_server(server);
    });
  }
  return servers;
}

FaultInjector::Hosts FaultInjector::pause_client() {
  const auto index = static_cast<std::uint32_t>(random_.draw_below(clients_.size()));
  clients_[index]->send_signal(SIGSTOP);
  schedule_repair(draw_client_fault_duration(), fmt::format("resume client {}", index),
                  [this, index] { clients_[index]->send_signal(SIGCONT); });
  return {index};
}

FaultInjector::Hosts FaultInjector::partition_symmetrically() {
  Hosts side =
      draw_subset(list_servers_except({}), random_.draw_between(1, list_servers_except({}).size() / 2));
  const Duration duration = draw_fault_duration();
  block_directions(side, list_servers_except(side), duration);
  block_directions(list_servers_except(side), side, duration);
  return side;
}

FaultInjector::Hosts FaultInjector::partition_asymmetrically() {
  Hosts side = draw_minority(list_servers_except({}));
  Hosts others = list_servers_except(side);
  // With only some of the others, the remaining servers still reach both sides.
  if (random_.draw_percent(50)) others = draw_subset(others, random_.draw_between(1, others.size()));
  const bool is_outbound = random_.draw_percent(50);
  block_directions(is_outbound ? side : others, is_outbound ? others : side, draw_fault_duration());
  return side;
}

FaultInjector::Hosts FaultInjector::cut_off_client() {
  const auto index = static_cast<std::uint32_t>(random_.draw_below(clients_.size()));
  const Hosts client{first_client_host + index};
  const Duration duration = draw_client_fault_duration();
  const std::uint64_t variant = random_.draw_below(3);
  if (variant != 0) block_directions(client, list_servers_except({}), duration);
  if (variant != 1) block_directions(list_servers_except({}), client, duration);
  return {index};
}

FaultInjector::Hosts FaultInjector::kill_servers(Hosts servers) {
  if (has_dead_member_) {
    // Without a confirmed quorum, a recovery election would wait for the dead member until `declare-lost`.
    update_recovered_servers();
    servers.resize(std::min(servers.size(), failure_tolerance_ - unconfirmed_servers_.size()));
  }
  unconfirmed_servers_.insert(servers.begin(), servers.end());
  cluster_.kill_servers(servers);
  for (const std::uint32_t server : servers) {
    killed_servers_.insert(server);
    schedule_repair(draw_fault_duration(), fmt::format("restart {}", server), [this, server] {
      if (removed_servers_.contains(server)) return;
      // Copying delays the restart and later repairs, so only some servers get a copy.
      if (servers_with_data_copy_.size() < failure_tolerance_ &&
          servers_with_data_copy_.insert(server).second) {
        cluster_.save_data_copy(server);
      }
      cluster_.restart_server(server);
      killed_servers_.erase(server);
    });
  }
  return servers;
}

void FaultInjector::update_recovered_servers() {
  // A disk is current again once its server is confirmed in all its shards, or holds none.
  const auto status = cluster_.open_cluster().get_status(200ms);
  const auto is_recovered = [&](std::uint32_t server) {
    return (status && status->servers.at(server).state == ServerState::up) ||
           (!pending_change_ && !membership_.is_member(static_cast<ServerId>(server)));
  };
  std::erase_if(servers_with_bad_disk_, is_recovered);
  std::erase_if(unconfirmed_servers_, is_recovered);
}

FaultInjector::Hosts FaultInjector::kill_servers_for_bad_disks(Hosts candidates) {
  update_recovered_servers();
  Hosts servers = draw_minority(std::move(candidates));
  servers.resize(std::min(servers.size(), failure_tolerance_ - servers_with_bad_disk_.size()));
  servers = kill_servers(std::move(servers));
  servers_with_bad_disk_.insert(servers.begin(), servers.end());
  return servers;
}

void FaultInjector::block_directions(const Hosts& senders, const Hosts& receivers, Duration duration) {
  const auto apply_to_directions = [this, senders, receivers](void (Relay::*change)(Relay::Direction)) {
    for (const std::uint32_t sender : senders) {
      for (const std::uint32_t receiver : receivers) (cluster_.get_relay().*change)({sender, receiver});
    }
  };
  apply_to_directions(&Relay::block_direction);
  schedule_repair(duration, fmt::format("unblock {} to {}", senders, receivers),
                  [=] { apply_to_directions(&Relay::unblock_direction); });
}

FaultInjector::Hosts FaultInjector::list_servers_except(const Hosts& excluded) const {
  Hosts servers;
  for (std::uint32_t server = 0; server < membership_.servers.size(); ++server) {
    if (std::ranges::count(excluded, server) == 0 && !removed_servers_.contains(server))
      servers.push_back(server);
  }
  return servers;
}

FaultInjector::Hosts FaultInjector::list_running_servers() const {
  return list_servers_except({killed_servers_.begin(), killed_servers_.end()});
}

FaultInjector::Hosts FaultInjector::draw_subset(Hosts hosts, std::size_t count) {
  while (hosts.size() > count) hosts.erase(hosts.begin() + random_.draw_below(hosts.size()));
  return hosts;
}

FaultInjector::Hosts FaultInjector::draw_minority(Hosts hosts) {
  return draw_subset(std::move(hosts), random_.draw_between(1, failure_tolerance_));
}

Duration FaultInjector::draw_fault_duration() {
  // The ranges end below an election timeout, near a lease, and beyond both.
  return random_.draw_duration(0s, random_.pick<Duration>({400ms, 2s, 4s}));
}

Duration FaultInjector::draw_client_fault_duration() {
  if (BootClock::now() < next_long_client_fault_time_) return draw_fault_duration();
  const Duration lease_duration = FileLockOptions{}.min_lease_duration;
  const Duration duration = random_.draw_duration(lease_duration - 2s, lease_duration + 5s);
  next_long_client_fault_time_ = BootClock::now() + duration;
  return duration;
}

void FaultInjector::schedule_repair(Duration delay, std::string description, std::function<void()> repair) {
  repairs_.emplace(BootClock::now() + delay, std::pair{std::move(description), std::move(repair)});
}

void FaultInjector::run_repairs_due(TimePoint time) {
  while (!repairs_.empty() && repairs_.begin()->first <= time) {
    const auto [description, repair] = std::move(repairs_.extract(repairs_.begin()).mapped());
    repair();
    log_event(description);
  }
}

void FaultInjector::log_event(std::string_view description) {
  log_ << fmt::format("time_ns {} wall_time_ms {}: {}\n", read_history_time_ns(),
                      read_wall_time_ns() / 1'000'000, description)
       << std::flush;
}

}  // namespace fieldlock::campaign
