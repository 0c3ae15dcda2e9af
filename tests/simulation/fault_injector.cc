#include "simulation/fault_injector.h"

#include "simulation/loop_configuration.h"

#include <xxhash.h>

#include <algorithm>

namespace fieldlock::simulation {
namespace {

/// One in this many probe names triggers faults in a run, so that rare steps get as many as frequent ones.
constexpr std::uint64_t probe_selection_divisor = 10;
/// The longest wait for the confirmation of a second process.
constexpr Duration confirmation_timeout = 4s;

Network::Host get_host(ServerId server) { return std::to_underlying(server); }

}  // namespace

FaultInjector::FaultInjector(World& world, std::uint64_t seed, FaultTargets targets)
    : world_(world),
      random_(seed),
      targets_(std::move(targets)),
      faults_{{"link_degradation", 3, &FaultInjector::degrade_links},
              {"server_crash", 4, &FaultInjector::crash_server},
              {"minority_crash", 1, &FaultInjector::crash_minority},
              {"power_loss", 1, &FaultInjector::cut_power},
              {"stalled_power_loss", 1, &FaultInjector::cut_power_after_stall},
              {"disk_replacement", 4, &FaultInjector::replace_disk},
              {"server_pause", 3, &FaultInjector::pause_server},
              {"loop_pause", 4, &FaultInjector::pause_loop},
              {"loop_count_change", 2, &FaultInjector::change_loop_counts},
              {"slow_cpu", 4, &FaultInjector::slow_down_server},
              {"disk_stall", 2, &FaultInjector::stall_disk},
              {"wall_clock_step", 1, &FaultInjector::step_wall_clock},
              {"partition", 3, &FaultInjector::partition_servers},
              {"server_isolation", 3, &FaultInjector::isolate_server},
              {"blocked_link", 3, &FaultInjector::block_link},
              {"holder_isolation", 4, &FaultInjector::isolate_holder},
              {"client_pause", 3, &FaultInjector::pause_client},
              {"client_cut_off", 3, &FaultInjector::cut_off_client},
              {"connection_reset", 3, &FaultInjector::reset_client_connections},
              {"client_crash", 1, &FaultInjector::restart_client}},
      mean_interval_(random_.pick<Duration>({300ms, 800ms, 800ms, 2s, 2s, 1h})),
      probe_salt_(random_.draw_seed()),
      probe_fault_percent_(random_.pick({0U, 0U, 10U, 50U})) {
  for (const Fault& fault : faults_) {
    weights_.push_back(fault.weight * (weights_.empty() ? 1U : random_.pick({0U, 1U, 1U, 4U})));
  }
  if (targets_.has_second_processes) {
    faults_.push_back({"second_process", 40, &FaultInjector::start_second_process});
    weights_.push_back(faults_.back().weight);
    mean_interval_ = std::min<Duration>(mean_interval_, 800ms);
  }
  if (targets_.has_mixed_images) {
    faults_.push_back({"disk_replacement", 15, &FaultInjector::replace_disk});
    weights_.push_back(faults_.back().weight);
  }
  if (targets_.has_gray_failures) {
    for (const Fault& fault : {Fault{"pause_cycle", 10, &FaultInjector::cycle_pauses},
                               Fault{"slow_reads", 10, &FaultInjector::delay_reads},
                               Fault{"slow_links", 15, &FaultInjector::slow_down_links},
                               Fault{"planned_restart", 30, &FaultInjector::restart_server}}) {
      faults_.push_back(fault);
      weights_.push_back(fault.weight);
    }
    mean_interval_ = std::min<Duration>(mean_interval_, 800ms);
  }
  const LoopOptions loops = draw_loop_options(random_);
  for (ServerProcess* server : targets_.servers) {
    server->set_loop_options(loops);
    server->set_probe_observer(
        [this](ServerProcess& source, std::string_view probe) { handle_probe(source, probe); });
  }
}

void FaultInjector::start() {
  is_active_ = true;
  schedule_fault();
}

void FaultInjector::heal() {
  world_.trace("faults end");
  is_active_ = false;
  stop_second_process();
  targets_.network.heal();
  for (ClientProcess* client : targets_.clients) client->resume();
  for (ServerProcess* server : targets_.servers) {
    server->resume();
    server->set_cpu_cost({});
    if (targets_.has_gray_failures) server->set_read_delay({});
    server->stall_disk(0s);
    server->start();
  }
  restart_superseded_servers();
}

void FaultInjector::cut_redundant_links() {
  const std::size_t server_count = targets_.servers.size();
  const std::uint32_t cut_percent = random_.pick({0U, 0U, 0U, 10U, 40U, server_count <= 7 ? 100U : 70U});
  const std::size_t root_index = random_.draw_below(server_count);
  for (std::size_t index = 2; index < server_count; ++index) {
    const std::size_t parent_index = random_.draw_below(index);
    for (std::size_t other_index = 0; other_index < index; ++other_index) {
      if (other_index == parent_index || !random_.draw_percent(cut_percent)) continue;
      Network::Host from = (root_index + index) % server_count;
      Network::Host to = (root_index + other_index) % server_count;
      if (random_.draw_percent(50)) std::swap(from, to);
      record("permanent_link_cut");
      world_.trace("the link from server {} to server {} stays blocked", from, to);
      targets_.network.block(from, to);
      if (random_.draw_percent(50)) targets_.network.block(to, from);
    }
  }
}

void FaultInjector::schedule_fault() {
  world_.schedule(random_.draw_duration(0s, 2 * mean_interval_), [this] {
    if (!is_active_) return;
    ServerProcess& server = draw_server();
    if (random_.draw_percent(50)) backups_[server.get_id()] = server.get_disk();
    const Fault& fault = faults_[random_.pick_weighted(weights_)];
    record(fault.name);
    (this->*fault.inject)();
    schedule_fault();
  });
}

void FaultInjector::record(std::string_view name) {
  world_.trace("fault {}", name);
  world_.get_counters().record(fmt::format("fault.{}", name));
}

Duration FaultInjector::draw_outage() {
  return random_.draw_duration(1ms, random_.pick<Duration>({50ms, 1s, 4s}));
}

void FaultInjector::restart_later(ServerProcess& server) {
  world_.schedule(draw_outage(), [&server] { server.start(); });
}

void FaultInjector::crash_server() {
  ServerProcess& server = draw_server();
  server.crash(random_.draw_percent(50));
  restart_later(server);
}

void FaultInjector::crash_minority() {
  for (std::uint32_t count = 0; count < targets_.failure_tolerance; ++count) crash_server();
}

void FaultInjector::cut_power() {
  for (ServerProcess* server : targets_.servers) {
    server->crash(true);
    restart_later(*server);
  }
}

void FaultInjector::cut_power_after_stall() {
  // Shorter than the stall after which a leader steps down, so that writes continue until the power loss.
  const Duration duration = random_.draw_duration(50ms, 300ms);
  for (ServerProcess* server : targets_.servers) server->stall_disk(duration + 1ms);
  world_.schedule(duration, [this] {
    if (is_active_) cut_power();
  });
}

bool FaultInjector::mark_disk_bad(const ServerProcess& server) {
  std::erase_if(bad_disks_, [&](ServerId id) {
    return !duplicated_servers_.contains(id) && targets_.servers.at(get_host(id))->is_up();
  });
  if (!bad_disks_.contains(server.get_id()) && bad_disks_.size() >= targets_.failure_tolerance) return false;
  bad_disks_.insert(server.get_id());
  return true;
}

void FaultInjector::start_second_process() {
  ServerProcess& first = draw_server();
  if (has_second_process_ || !mark_disk_bad(first)) return;
  record("second_process_started");
  has_second_process_ = true;
  duplicated_servers_.insert(first.get_id());
  ServerProcess& second = second_processes_.emplace_back(first, random_.draw_seed());
  targets_.network.set_second_process(first.get_id(), &second);
  second.copy_wall_clock(first);
  second.start();
  if (random_.draw_percent(50)) {
    first.pause(confirmation_timeout);
    targets_.network.link_second_process();
    return partition_after_confirmation(first, second, world_.get_time() + confirmation_timeout);
  }
  first.pause(draw_outage());
  const Duration duration = random_.draw_duration(100ms, 6s);
  world_.schedule(random_.draw_duration(0s, 2 * duration), [this, &second] { second.pause(draw_outage()); });
  stop_second_process_after(duration);
}

void FaultInjector::partition_after_confirmation(ServerProcess& first, ServerProcess& second,
                                                 Duration deadline) {
  world_.schedule(random_.draw_duration(0s, 200ms), [this, &first, &second, deadline] {
    if (!is_active_) return;
    if (!second.is_up() && world_.get_time() < deadline)
      return partition_after_confirmation(first, second, deadline);
    record("partition_between_processes");
    targets_.network.partition_between_processes();
    first.resume();
    stop_second_process_after(random_.draw_duration(1s, 4s));
  });
}

void FaultInjector::stop_second_process_after(Duration delay) {
  world_.schedule(delay, [this] {
    if (is_active_) stop_second_process();
  });
}

void FaultInjector::stop_second_process() {
  if (!std::exchange(has_second_process_, false)) return;
  ServerProcess& second = second_processes_.back();
  ServerProcess& first = *targets_.servers.at(get_host(second.get_id()));
  second.crash(true);
  targets_.network.set_second_process({}, nullptr);
  if (random_.draw_percent(50)) {
    first.crash(true);
    first.get_disk() = second.get_disk();
    duplicated_servers_.erase(first.get_id());
  }
  restart_later(first);
}

void FaultInjector::restart_superseded_servers() {
  if (duplicated_servers_.empty()) return;
  for (const ServerId server : duplicated_servers_) targets_.servers.at(get_host(server))->start();
  world_.schedule(200ms, [this] { restart_superseded_servers(); });
}

void FaultInjector::replace_disk() {
  ServerProcess& server = draw_server();
  if (!mark_disk_bad(server)) return;
  server.crash(true);
  const auto backup = backups_.find(server.get_id());
  const bool is_rolled_back = backup != backups_.end() && random_.draw_percent(75);
  record(is_rolled_back ? "disk_rolled_back" : "disk_wiped");
  if (is_rolled_back && targets_.has_mixed_images) {
    record("disk_images_mixed");
    server.get_disk().restore_parts(backup->second, random_.draw_seed());
    if (random_.draw_percent(50)) {
      record("stale_journal_entries");
      append_stale_entries(server.get_disk(), random_);
    }
    // Until its next checkpoint, the server has its new entries only in that journal.
    world_.schedule(random_.draw_duration(2s, 6s), [this, &server] {
      if (!is_active_) return;
      server.crash(true);
      restart_later(server);
    });
  } else {
    server.get_disk() = is_rolled_back ? backup->second : SimulatedDisk{};
  }
  restart_later(server);
}

void FaultInjector::pause_server() {
  ServerProcess& server = draw_server();
  const Duration duration = draw_outage();
  world_.trace("server {} pauses for {} ms", get_host(server.get_id()), duration / 1ms);
  server.pause(duration);
}

void FaultInjector::pause_loop() {
  ServerProcess& server = draw_server();
  if (!server.is_running()) return;
  const std::size_t index = random_.draw_below(server.get_loop_count());
  const Duration duration = draw_outage();
  world_.trace("server {} pauses loop {} for {} ms", get_host(server.get_id()), index, duration / 1ms);
  server.pause_loop(index, duration);
}

void FaultInjector::change_loop_counts() {
  ServerProcess& server = draw_server();
  server.set_loop_options(draw_loop_options(random_));
  server.crash(random_.draw_percent(50));
  restart_later(server);
}

void FaultInjector::slow_down_server() {
  ServerProcess& server = draw_server();
  const Duration duration = random_.draw_duration(100ms, 4s);
  const CpuCost cost{random_.draw_duration(5ms, 40ms), random_.pick<Duration>({0us, 1us})};
  world_.trace("the iterations of server {} take {} ms for {} ms", get_host(server.get_id()),
               cost.per_iteration / 1ms, duration / 1ms);
  server.set_cpu_cost(cost);
  world_.schedule(duration, [&server] { server.set_cpu_cost({}); });
}

void FaultInjector::cycle_pauses() {
  ServerProcess& server = draw_server();
  const Duration period = random_.draw_duration(50ms, 400ms);
  for (Duration delay = random_.draw_duration(1s, 8s); delay > 0s; delay -= period) {
    world_.schedule(delay, [this, &server, period] {
      if (is_active_) server.pause(period * 9 / 10);
    });
  }
}

void FaultInjector::delay_reads() { draw_server().set_read_delay(random_.pick<Duration>({20ms, 200ms, 1h})); }

void FaultInjector::slow_down_links() {
  const Network::Host host = get_host(draw_server().get_id());
  const std::uint32_t percent = random_.pick({30U, 100U});
  const SlowLink link{random_.pick<Duration>({0ms, 50ms}), random_.pick({0U, 5U})};
  for (const ServerProcess* other : targets_.servers) {
    if (random_.draw_percent(percent)) targets_.network.set_slow_link(host, get_host(other->get_id()), link);
  }
}

void FaultInjector::restart_server() {
  ServerProcess& server = draw_server();
  server.stop();
  start_after_stop(server);
}

void FaultInjector::start_after_stop(ServerProcess& server) {
  world_.schedule(20ms, [this, &server] {
    if (server.is_stopping()) return start_after_stop(server);
    backups_[server.get_id()] = server.get_disk();
    restart_later(server);
  });
}

void FaultInjector::stall_disk() {
  ServerProcess& server = draw_server();
  const Duration duration = draw_outage();
  world_.trace("the disk of server {} stalls for {} ms", get_host(server.get_id()), duration / 1ms);
  server.stall_disk(duration);
}

void FaultInjector::step_wall_clock() {
  const Duration step = random_.draw_duration(0h, 48h) - 24h;
  draw_server().step_wall_clock(step);
  draw_client().step_wall_clock(-step);
}

void FaultInjector::block_between(const std::vector<Network::Host>& left,
                                  const std::vector<Network::Host>& right) {
  const bool blocks_outbound = random_.draw_percent(75);
  const bool blocks_inbound = !blocks_outbound || random_.draw_percent(70);
  const Duration duration = draw_outage();
  if (blocks_inbound != blocks_outbound) record("asymmetric_block");
  world_.trace("hosts {} {}-{} {} blocked for {} ms", fmt::join(left, ","), blocks_inbound ? "<" : "",
               blocks_outbound ? ">" : "", fmt::join(right, ","), duration / 1ms);
  const auto block = [&](Network::Host from, Network::Host to) {
    targets_.network.block(from, to);
    world_.schedule(duration, [this, from, to] { targets_.network.unblock(from, to); });
  };
  for (const Network::Host inside : left) {
    for (const Network::Host outside : right) {
      if (blocks_outbound) block(inside, outside);
      if (blocks_inbound) block(outside, inside);
    }
  }
}

void FaultInjector::partition_servers() {
  std::vector<Network::Host> left;
  std::vector<Network::Host> right;
  for (const ServerProcess* server : targets_.servers) {
    (random_.draw_percent(40) ? left : right).push_back(get_host(server->get_id()));
  }
  block_between(left, right);
}

void FaultInjector::isolate(ServerId server) {
  std::vector<Network::Host> others;
  for (const ServerProcess* other : targets_.servers) {
    if (other->get_id() != server) others.push_back(get_host(other->get_id()));
  }
  block_between({get_host(server)}, others);
}

void FaultInjector::isolate_server() { isolate(draw_server().get_id()); }

void FaultInjector::isolate_holder() {
  // The last client may be the one that polls the root directory, whose preferred leader is the first server.
  const ClientProcess& holder = random_.draw_percent(70) ? *targets_.clients.back() : draw_client();
  const ServerId isolated = holder.get_server().value_or(ServerId{});
  std::vector<Network::Host> inside{get_host(isolated)};
  std::vector<Network::Host> servers;
  for (const ClientProcess* client : targets_.clients) {
    if (client->get_server() == isolated) inside.push_back(client->get_host());
  }
  for (const ServerProcess* server : targets_.servers) servers.push_back(get_host(server->get_id()));
  block_between(inside, servers);
  if (random_.draw_percent(40)) return;
  targets_.servers.front()->crash(false);
  restart_later(*targets_.servers.front());
}

void FaultInjector::block_link() {
  const Network::Host from = get_host(draw_server().get_id());
  block_between({from}, {get_host(draw_server().get_id())});
}

void FaultInjector::degrade_links() {
  const LinkConditions conditions{random_.pick({0U, 2U, 10U, 30U}), random_.pick({0U, 10U}),
                                  random_.pick({0U, 5U, 25U}), random_.pick<Duration>({2ms, 100ms, 2s}),
                                  random_.pick<Duration>({0ms, 0ms, 10ms, 80ms})};
  world_.trace("links lose {}%, delay {}% and add {} ms", conditions.loss_percent, conditions.reorder_percent,
               conditions.extra_latency / 1ms);
  targets_.network.set_conditions(conditions);
  world_.schedule(draw_outage(), [this] { targets_.network.set_conditions({}); });
}

void FaultInjector::pause_client() {
  ClientProcess& client = draw_client();
  client.pause(draw_outage());
}

void FaultInjector::cut_off_client() {
  std::vector<Network::Host> servers;
  const std::uint32_t percent = random_.pick({50U, 100U});
  for (const ServerProcess* server : targets_.servers) {
    if (random_.draw_percent(percent)) servers.push_back(get_host(server->get_id()));
  }
  block_between({draw_client().get_host()}, servers);
}

void FaultInjector::reset_client_connections() {
  targets_.network.reset_client_connections(draw_client().get_host());
}

void FaultInjector::restart_client() {
  targets_.workload.restart_client(random_.draw_below(targets_.clients.size()));
}

void FaultInjector::handle_probe(ServerProcess& server, std::string_view probe) {
  // Few runs split or merge fragments during their fault phase, so every run selects those probes.
  const bool is_selected =
      probe.starts_with("merge.") || probe.starts_with("split.") ||
      XXH3_64bits_withSeed(probe.data(), probe.size(), probe_salt_) % probe_selection_divisor == 0;
  if (!is_active_ || world_.get_time() < next_probe_fault_time_ || !is_selected ||
      !random_.draw_percent(probe.starts_with("merge.") ? 50 : probe_fault_percent_)) {
    return;
  }
  next_probe_fault_time_ = world_.get_time() + random_.draw_duration(500ms, 4s);
  if (random_.draw_percent(25)) {
    record("isolation_at_probe");
    return isolate(server.get_id());
  }
  record("crash_at_probe");
  world_.get_counters().record(fmt::format("crash_at.{}", probe));
  server.request_crash(random_.draw_percent(50));
  restart_later(server);
}

}  // namespace fieldlock::simulation
