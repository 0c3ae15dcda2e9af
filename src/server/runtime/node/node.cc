#include "server/runtime/node/node.h"

#include <deque>
#include <ranges>

#include "server/maintenance/maintenance_service.h"
#include "server/mesh/loop_calls.h"
#include "server/runtime/node/authority_dispatcher.h"
#include "server/runtime/node/handover.h"
#include "server/runtime/node/loop_watchdog.h"
#include "server/runtime/node/server_loop.h"
#include "server/runtime/node/store_prober.h"

namespace fieldlock {
namespace {

/// What the ServerContext of a loop other than the peer loop refers to.
struct LoopState {
  LoopState(ClusterMap initial_map, Scheduler& scheduler, Mesh& mesh, LoopId loop, std::uint64_t seed)
      : cluster_map(std::move(initial_map)),
        random(seed),
        endpoint(scheduler, mesh, loop),
        context{cluster_map, scheduler, endpoint, counters, random} {}

  ClusterMap cluster_map;
  Counters counters;
  std::mt19937_64 random;
  MeshEndpoint endpoint;
  ServerContext context;
};

NodeOptions complete_options(NodeOptions options) {
  options.authority.shard_loop_count = std::max(options.loops.shard_loop_count, 1U);
  return options;
}

std::vector<ObjectStore*> list_object_stores(std::span<const LoopHost> hosts) {
  std::vector<ObjectStore*> stores;
  for (const LoopHost& host : hosts) stores.push_back(host.object_store);
  return stores;
}

}  // namespace

/// Its members and methods belong to the peer loop, except for the elements of `other_states`, `loops` and
/// `handlers`, and the methods that take a loop.
class Node::Components : public LeadershipListener, public Administration, private Transport {
 public:
  Components(const NodeOptions& node_options, std::span<const LoopHost> hosts, Storage storage)
      : options(complete_options(node_options)),
        transport(hosts.front().transport),
        random(options.random_seed),
        relays(hosts.front().scheduler, counters, options.server, options.relay),
        detours(hosts.front().scheduler, *this, counters, options.server, options.detour),
        mesh(hosts.front().scheduler, *this, {options.server, Incarnation{random() | 1U}}, max_server_count,
             &relays, &detours, options.rounds),
        context{options.cluster_map, hosts.front().scheduler, mesh, counters, random},
        store(storage.store),
        loops(create_loops(hosts)),
        replicator(context, std::move(storage), *this, options.replication),
        maintenance({context, replicator, store, authorities, loops.front().get_router(),
                     hosts.front().object_store}),
        store_prober(context, replicator, list_object_stores(hosts)) {
    mesh.set_revocation_count(options.cluster_map.membership.revoked_certificates.size());
    mesh.raise_send_version(options.cluster_map.get_versions().server_version);
  }

  std::deque<ServerLoop> create_loops(std::span<const LoopHost> hosts) {
    check(hosts.size() == options.loops.get_loop_count(), "each loop has a host");
    mesh.configure_loops(make_loop_layout(options.loops, options.cluster_map),
                         [copies = std::vector(hosts.begin(), hosts.end())](LoopId loop, Action action) {
                           copies[std::to_underlying(loop)].post(std::move(action));
                         });
    std::deque<ServerLoop> created;
    for (const LoopHost& host : hosts) {
      const auto id = static_cast<LoopId>(created.size());
      if (id != peer_loop) other_states.emplace_back(options.cluster_map, host.scheduler, mesh, id, random());
      ServerLoop& loop = created.emplace_back(id == peer_loop ? context : other_states.back().context,
                                              options, host, store, *this, make_authority_callbacks());
      if (id == peer_loop) {
        handlers.emplace_back(std::bind_front(&Components::receive, this));
      } else {
        handlers.emplace_back(std::bind_front(&ServerLoop::receive, &loop));
      }
    }
    return created;
  }

  std::vector<InspectedLoop> list_inspected_loops() {
    std::vector<InspectedLoop> inspected;
    for (ServerLoop& loop : loops) {
      inspected.push_back({loop.get_context(), loop.get_sessions().get_inspector(), loop.get_router(),
                           std::bind_front(&AuthorityHost::query_shards, &loop.get_authorities())});
    }
    return inspected;
  }

  ServerLoop& get_loop(LoopId loop) { return loops[std::to_underlying(loop)]; }

  std::vector<AuthorityHost*> list_authority_hosts() {
    std::vector<AuthorityHost*> hosts;
    for (ServerLoop& loop : loops) hosts.push_back(&loop.get_authorities());
    return hosts;
  }

  AuthorityHost::Callbacks make_authority_callbacks() {
    return {[this](ShardId shard) {
              const bool is_valid = std::to_underlying(shard) < options.cluster_map.shard_count;
              return is_valid ? replicator.find_leader(shard) : std::nullopt;
            },
            std::bind_front(&AuthorityDispatcher::set_authority_state, &authorities)};
  }

  void on_leadership_acquired(ShardId shard, ShardLog& /*log*/) override {
    authorities.start_authority(*replicator.find_replica(shard));
  }

  void on_leadership_lost(ShardId shard) override { authorities.stop_authority(shard); }

  void on_progress(ShardId shard) override { authorities.handle_progress(shard); }

  void on_membership_fetched(const Membership& membership) override {
    loops.front().get_sessions().enforce_revocations(membership.revoked_certificates);
    for (std::size_t index = 1; index < loops.size(); ++index) {
      mesh.post(static_cast<LoopId>(index), [this, index, serials = membership.revoked_certificates] {
        loops[index].get_sessions().enforce_revocations(serials);
      });
    }
  }

  void on_membership_learned(const Membership& membership) override {
    options.cluster_map.set_membership(membership);
    mesh.set_revocation_count(membership.revoked_certificates.size());
    mesh.raise_send_version(membership.versions.value.server_version);
    loops.front().get_sessions().handle_membership_change();
    for (std::size_t index = 1; index < loops.size(); ++index) {
      mesh.post(static_cast<LoopId>(index), [this, index, membership] {
        other_states[index - 1].cluster_map.set_membership(membership);
        loops[index].get_sessions().handle_membership_change();
      });
    }
  }

  StatusResult get_status() {
    const ClusterMap& cluster_map = options.cluster_map;
    StatusResult status{.is_up = replicator.is_participating() && !watchdog.has_stalled_loop(),
                        .lease_ms = static_cast<std::uint32_t>(cluster_map.lease_duration / 1ms),
                        .failure_tolerance = cluster_map.failure_tolerance,
                        .shard_count = cluster_map.shard_count,
                        .awaited_servers = replicator.get_awaited_servers(),
                        .membership = cluster_map.membership,
                        .build_version = options.build_version,
                        .protocol_version = protocol_version};
    const DiskState disk_state = store.get_disk_space().state;
    status.storage = {.is_disk_low = disk_state != DiskState::normal,
                      .is_disk_full = disk_state == DiskState::full,
                      .is_out_of_space = replicator.is_out_of_space(),
                      .is_rebuilding = replicator.is_rebuilding()};
    const LedShardCounts counts = authorities.count_led_shards();
    status.led_shard_count = counts.led_count;
    status.preferred_shard_count = counts.preferred_count;
    status.detoured_servers = detours.list_detoured_servers();
    status.slow_link_servers = detours.get_slow_links().list_detoured_servers();
    status.degradation = mesh.get_degradation(options.server);
    return status;
  }

  /// Ends when every loop has answered.
  Task<> poll_loops() {
    co_await call_on_all_loops(context, [](std::size_t /*index*/) { return std::monostate{}; });
  }

  Task<StatusResult> gather_status() {
    const auto copy_counters = [this](std::size_t index) {
      return loops[index].get_context().counters.get_all();
    };
    Counters::Map sums;
    for (const Counters::Map& values : co_await call_on_all_loops(context, copy_counters)) {
      for (const auto& [name, value] : values) sums[name] += value;
    }
    const auto list_warnings = [this](std::size_t index) {
      return loops[index].get_authorities().list_store_warnings();
    };
    const std::vector<std::vector<std::string>> warnings = co_await call_on_all_loops(context, list_warnings);
    StatusResult status = get_status();
    std::ranges::copy(warnings | std::views::join, std::back_inserter(status.store_warnings));
    for (const auto& [name, value] : sums) status.counters.push_back({name, value});
    co_return status;
  }

  Task<> report_status(std::move_only_function<void(StatusResult)> on_reply) {
    on_reply(co_await gather_status());
  }

  Task<> report_metrics(std::move_only_function<void(NodeMetrics)> on_metrics) {
    StatusResult status = co_await gather_status();
    on_metrics(co_await inspector.gather_metrics(std::move(status)));
  }

  Task<> prepare_stop(StopCallback on_ready) {
    on_ready(co_await hand_over_server(context, replicator, loops));
  }

  void collect_status(std::move_only_function<void(StatusResult)> on_reply) override {
    replicator.probe_journal();
    if (!watchdog.has_stalled_loop()) reports.spawn(report_status(std::move(on_reply)));
  }

  [[nodiscard]] bool is_hot_leader(ServerId server) const override {
    return replicator.is_hot_leader(server);
  }

  void declare_lost(const std::vector<ServerId>& servers) override { replicator.declare_lost(servers); }

  void set_demoted(bool is_demoted) override { replicator.set_demoted(is_demoted); }
  void request_membership_change(const MembershipChange& change) override {
    replicator.request_membership_change(change);
  }

  void start_maintenance(const MaintenanceCall& call, MaintenanceService::ReplyCallback on_reply) override {
    maintenance.start_call(call, std::move(on_reply));
  }

  bool receive(Peer sender, Channel channel, Decoder& decoder) {
    if (channel == Channel::replication) return replicator.receive(sender, decoder);
    if (channel != Channel::inspection) return loops.front().receive(sender, channel, decoder);
    return dispatch_message<InspectionMessage>(decoder,
                                               [&](auto& message) { inspector.receive(sender, message); });
  }

  void flush(LoopId id) {
    ServerLoop& loop = get_loop(id);
    Scheduler& scheduler = loop.get_context().scheduler;
    MeshEndpoint& endpoint = loop.get_context().mesh;
    const Mesh::Handler& handler = handlers[std::to_underlying(id)];
    const bool is_peer_loop = id == peer_loop;
    // Proposals wait for a round, so that a frame has few entries. Syncs do not: a commit would take longer.
    const bool is_round_due = endpoint.is_round_due();
    // Each step can make work for the others, all without I/O.
    for (bool has_work = true; has_work;) {
      scheduler.run_ready();
      if (endpoint.deliver_local(handler)) continue;
      loop.get_authorities().report_recovered_authorities();
      if (is_peer_loop) {
        if (is_round_due && !maintenance.is_pausing_writes()) authorities.flush_proposals();
        maintenance.flush();
        replicator.flush();
      } else if (is_round_due) {
        loop.get_authorities().flush();
      }
      loop.get_sessions().flush();
      has_work = endpoint.deliver_local(handler) || scheduler.get_next_deadline() <= scheduler.get_time();
    }
    if (is_peer_loop) authorities.publish_progress();
    endpoint.flush_to_loops();
    if (is_peer_loop) mesh.flush();
  }

  NodeOptions options;
  Transport& transport;
  Counters counters;
  std::mt19937_64 random;
  RelayRoutes relays;
  Detours detours;
  Mesh mesh;
  ServerContext context;
  Store& store;
  std::deque<LoopState> other_states;
  std::vector<Mesh::Handler> handlers;  ///< By LoopId.
  std::deque<ServerLoop> loops;
  AuthorityDispatcher authorities{context, list_authority_hosts()};
  LoopWatchdog watchdog{context, options.loops.stall_timeout, [this] { return poll_loops(); }};
  Replicator replicator;
  Inspector inspector{context, options.slow_operations, list_inspected_loops(), replicator};
  MaintenanceService maintenance;
  StoreProber store_prober;
  TaskScope reports;

 private:
  // A server with a stalled loop is silent, so that its shards and its clients move to other servers.
  void send_to_server(ServerId server, std::string_view frame) override {
    if (!watchdog.has_stalled_loop()) transport.send_to_server(server, frame);
  }
  void send_to_client(ConnectionId connection, std::string_view frame) override {
    transport.send_to_client(connection, frame);
  }
  void close_client(ConnectionId connection) override { transport.close_client(connection); }
};

Node::Node(const NodeOptions& options, std::span<const LoopHost> hosts, Storage storage)
    : components_(std::make_unique<Components>(options, hosts, std::move(storage))) {}

Node::~Node() {
  // An authority refers to its log in the replicator, or to a proxy in the dispatcher.
  for (ServerLoop& loop : components_->loops) loop.get_authorities().destroy_authorities();
}

bool Node::receive_from_server(ServerId server, std::string_view frame) {
  return has_stalled_loop() || components_->mesh.receive(server, frame, components_->handlers.front());
}

void Node::handle_client_connect(LoopId loop, ConnectionId connection, Principal principal) {
  components_->get_loop(loop).get_sessions().handle_client_connect(connection, std::move(principal));
}

void Node::receive_from_client(LoopId loop, ConnectionId connection, std::string_view frame) {
  components_->get_loop(loop).get_sessions().receive_from_client(connection, frame);
}

void Node::handle_client_disconnect(LoopId loop, ConnectionId connection) {
  components_->get_loop(loop).get_sessions().handle_client_disconnect(connection);
}

void Node::record_iteration(LoopId loop, Duration iteration_duration) {
  components_->get_loop(loop).record_iteration(iteration_duration);
}

void Node::flush(LoopId loop) { components_->flush(loop); }

Counters& Node::get_counters(LoopId loop) { return components_->get_loop(loop).get_context().counters; }

const LoopLayout& Node::get_layout() const { return components_->mesh.get_layout(); }

std::uint64_t Node::get_sent_message_count() const { return components_->mesh.get_sent_message_count(); }

std::uint32_t Node::get_request_epoch() const { return components_->mesh.get_request_epoch(); }

bool Node::has_stalled_loop() const { return components_->watchdog.has_stalled_loop(); }

bool Node::is_superseded() const { return components_->replicator.is_superseded(); }

bool Node::is_confirmed() const { return components_->replicator.is_confirmed(); }

bool Node::has_leaderless_shard() const {
  return components_->replicator.get_metrics().leaderless_shard_count > 0;
}

StatusResult Node::get_status() { return components_->get_status(); }

void Node::collect_metrics(std::move_only_function<void(NodeMetrics)> on_metrics) {
  components_->reports.spawn(components_->report_metrics(std::move(on_metrics)));
}

const ClusterMap& Node::get_cluster_map() const { return components_->options.cluster_map; }

void Node::request_membership_change(const MembershipChange& change) {
  components_->request_membership_change(change);
}

void Node::prepare_stop(StopCallback on_ready) {
  components_->reports.spawn(components_->prepare_stop(std::move(on_ready)));
}

bool Node::is_quiescent() const {
  return std::ranges::all_of(components_->loops,
                             [](ServerLoop& loop) { return loop.get_authorities().is_quiescent(); });
}

}  // namespace fieldlock
