#include "simulation/server_process.h"

#include "common/base/check.h"

namespace fieldlock::simulation {
namespace {

constexpr Duration frame_byte_cost = 5ns;
constexpr Duration background_row_cost = 2us;

}  // namespace

ServerProcess::ServerProcess(World& world, Network& network, std::uint64_t seed, NodeOptions options,
                             const SimulatedDiskOptions& disk_options)
    : Process(world, seed), network_(network), options_(options), disk_options_(disk_options) {
  network.add_server(*this);
}

ServerProcess::ServerProcess(const ServerProcess& first, std::uint64_t seed)
    : Process(first.get_world(), seed),
      network_(first.network_),
      options_(first.options_),
      disk_options_(first.disk_options_),
      is_second_process_(true) {}

std::string ServerProcess::describe() const {
  return fmt::format("{}server {}", is_second_process_ ? "second " : "", std::to_underlying(get_id()));
}

void ServerProcess::start() {
  if (is_running()) return;
  get_world().trace("{} starts with {} session loops and {} shard loops", describe(),
                    options_.loops.session_loop_count, options_.loops.shard_loop_count);
  Scheduler& scheduler = start_loop();
  is_crash_requested_ = is_output_dropped_ = is_stopping_ = false;
  sent_traffic_ = {};
  journal_monitor_.emplace(disk_);
  journal_.emplace(scheduler, disk_, get_random().draw_seed(), disk_options_);
  store_.emplace(scheduler, disk_, get_random().draw_seed(), disk_options_);
  options_.random_seed = get_random().draw_seed();
  options_.authority.draw_secret = [] { return std::uint64_t{1}; };
  membership_store_.emplace(scheduler, disk_, options_.random_seed, disk_options_);
  spill_files_.emplace(scheduler, options_.random_seed, disk_options_);
  NodeOptions options = options_;
  options.cluster_map = recover_cluster_map(options_.cluster_map, disk_);
  std::vector<LoopHost> hosts;
  for (std::size_t index = 0; index < options.loops.get_loop_count(); ++index) {
    hosts.push_back({index == 0 ? scheduler : add_loop(), *this,
                     [this, index](Action action) { deliver(std::move(action), index); }});
    if (bucket_ != nullptr)
      hosts.back().object_store = &object_stores_.emplace_back(hosts.back().scheduler, *bucket_);
  }
  node_.emplace(options, hosts,
                Storage{*journal_, *store_, disk_.recover_journal(), disk_.recover_store(),
                        &*membership_store_, false, std::nullopt, &*spill_files_, disk_.stop_record});
  loop_work_.clear();
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    Counters& counters = node_->get_counters(static_cast<LoopId>(index));
    loop_work_.push_back({&counters.get("shard.background_rows"), &counters.get("mutation.executed")});
    counters.set_observer([this](std::string_view probe) {
      get_world().get_counters().record(probe);
      if (get_world().is_tracing())
        get_world().trace("{} loop {} {}", describe(), get_current_loop_index(), probe);
      if (probe_observer_ && !is_crash_requested_) probe_observer_(*this, probe);
    });
  }
}

void ServerProcess::crash(bool is_power_loss) {
  if (!is_running()) return;
  get_world().trace("{} crashes", describe());
  is_crash_requested_ = is_output_dropped_ = true;
  max_request_epoch_ = get_max_request_epoch();
  node_.reset();
  object_stores_.clear();
  spill_files_.reset();
  membership_store_.reset();
  store_.reset();
  journal_.reset();
  journal_monitor_.reset();
  stop_loop();
  if (!is_second_process_) network_.drop_server_connections(get_id(), is_power_loss);
}

void ServerProcess::set_content_store(MemoryBucket& bucket) {
  bucket_ = &bucket;
  if (!options_.store_location)
    options_.store_location = StoreLocation{.endpoints = {"store:9000"}, .bucket = "contents"};
}

void ServerProcess::stop() {
  if (!is_running() || std::exchange(is_stopping_, true)) return;
  deliver([this] {
    node_->prepare_stop([this](std::string stop_record) {
      disk_.stop_record = std::move(stop_record);
      request_crash(/*is_output_sent=*/true);
    });
  });
}

void ServerProcess::request_crash(bool is_output_sent) {
  is_crash_requested_ = true;
  is_output_dropped_ = !is_output_sent;
}

void ServerProcess::stall_disk(Duration duration) {
  deliver([this, duration] {
    journal_->get_device().stall(duration);
    store_->get_device().stall(duration);
  });
}

void ServerProcess::stall_store(Duration duration) {
  deliver([this, duration] { store_->get_device().stall(duration); });
}

void ServerProcess::set_read_delay(Duration delay) {
  deliver([this, delay] { store_->set_read_delay(delay); });
}

void ServerProcess::stall_membership_writes(Duration duration) {
  deliver([this, duration] { membership_store_->get_device().stall(duration); });
}

void ServerProcess::request_membership_change(MembershipChange change) {
  deliver([this, change = std::move(change)] { node_->request_membership_change(change); });
}

void ServerProcess::receive_from_server(ServerId server, std::string frame) {
  deliver([this, server, frame = std::move(frame)] {
    received_byte_count_ += std::ssize(frame);
    check(node_->receive_from_server(server, frame), "a frame from another server is well-formed");
  });
}

LoopId ServerProcess::get_session_loop(ConnectionId connection) const {
  const std::vector<LoopId>& loops = node_->get_layout().session_loops;
  return loops[std::to_underlying(connection) % loops.size()];
}

void ServerProcess::receive_from_client(ConnectionId connection, std::optional<std::string> frame) {
  if (!is_running()) return;
  const LoopId loop = get_session_loop(connection);
  Action input = [this, loop, connection, frame = std::move(frame)] {
    if (closed_connections_.contains(connection)) return;
    if (accepted_connections_.insert(connection).second) {
      const auto principal = host_principals_.find(network_.get_client_host(connection));
      node_->handle_client_connect(
          loop, connection, principal != host_principals_.end() ? principal->second : client_principal_);
    }
    received_byte_count_ += frame ? std::ssize(*frame) : 0;
    if (frame) return node_->receive_from_client(loop, connection, *frame);
    closed_connections_.insert(connection);
    node_->handle_client_disconnect(loop, connection);
  };
  deliver(std::move(input), std::to_underlying(loop));
}

void ServerProcess::flush() {
  const auto loop = static_cast<LoopId>(get_current_loop_index());
  LoopWork& work = loop_work_[get_current_loop_index()];
  node_->record_iteration(loop, work.last_iteration_duration);
  node_->flush(loop);
  const Duration work_duration = charge_work(work);
  work.last_iteration_duration =
      cpu_cost_.per_iteration + (cpu_cost_.per_received_byte * std::exchange(received_byte_count_, 0));
  if (cpu_cost_.loop.value_or(loop) != loop) work.last_iteration_duration = {};
  pause_loop(get_current_loop_index(), work.last_iteration_duration + work_duration);
  if (work.last_iteration_duration != Duration{}) report_admission_counts(loop);
  sent_traffic_.message_count = node_->get_sent_message_count();
  const bool is_superseded = node_->is_superseded();
  if (is_superseded) get_world().get_counters().record("server.superseded");
  if (is_superseded || is_crash_requested_) crash(false);
}

Duration ServerProcess::charge_work(LoopWork& work) {
  const auto row_count = static_cast<std::int64_t>(std::exchange(*work.background_row_count, 0));
  const Duration duration = (frame_byte_cost * (received_byte_count_ + std::exchange(sent_byte_count_, 0))) +
                            (background_row_cost * row_count);
  work_peaks_.step_duration = std::max(work_peaks_.step_duration, duration);
  work_peaks_.mutation_count =
      std::max(work_peaks_.mutation_count, *work.mutation_count - work.previous_mutation_count);
  work.previous_mutation_count = *work.mutation_count;
  return duration;
}

void ServerProcess::account_sent_frame(std::string_view frame) {
  check(frame.size() <= max_server_frame_bytes, "a server's frame has at most max_server_frame_bytes");
  sent_byte_count_ += std::ssize(frame);
  work_peaks_.frame_bytes = std::max(work_peaks_.frame_bytes, frame.size());
}

/// These counters are too frequent to be probes.
void ServerProcess::report_admission_counts(LoopId loop) {
  for (const std::string_view name : {"session.queued_calls", "session.refused_calls"}) {
    if (const std::uint64_t count = std::exchange(node_->get_counters(loop).get(name), 0); count != 0)
      get_world().get_counters().get(name) += count;
  }
}

void ServerProcess::send_to_server(ServerId server, std::string_view frame) {
  account_sent_frame(frame);
  ++sent_traffic_.frame_count;
  sent_traffic_.byte_count += frame.size();
  if (!is_output_dropped_) network_.send_between_servers(get_id(), server, frame, is_second_process_);
}

void ServerProcess::send_to_client(ConnectionId connection, std::string_view frame) {
  account_sent_frame(frame);
  if (!is_output_dropped_) network_.send_to_client(connection, std::string{frame});
}

void ServerProcess::close_client(ConnectionId connection) {
  closed_connections_.insert(connection);
  network_.send_to_client(connection, std::nullopt);
}

}  // namespace fieldlock::simulation
