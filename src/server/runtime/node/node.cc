#include "server/runtime/node/node.h"

#include <map>

#include "server/maintenance/maintenance_service.h"
#include "server/session/load_meter.h"
#include "server/shard/authority.h"

namespace fieldlock {
namespace {

/// Reads one message and passes it to `handle`. Returns false if it is malformed.
template <class Message, class Handler>
bool dispatch_message(Decoder& decoder, Handler handle) {
  Message message;
  if (!decoder.read(message)) return false;
  handle(message);
  return true;
}

}  // namespace

class Node::Components : public LeadershipListener, public Administration, public AuthorityControl {
 public:
  Components(const NodeOptions& node_options, Scheduler& scheduler, Transport& transport, Storage storage)
      : options(node_options),
        random(options.random_seed),
        relays(scheduler, counters, options.server, options.relay),
        detours(scheduler, transport, counters, options.server, options.detour),
        mesh(scheduler, transport, {options.server, Incarnation{random() | 1U}}, max_server_count, &relays,
             &detours),
        context{options.cluster_map, scheduler, mesh, counters, random},
        store(storage.store),
        router(context),
        sessions(context, transport, router, *this, options.session),
        replicator(context, std::move(storage), *this, options.replication),
        maintenance({context, replicator, store, *this}) {}

  void on_leadership_acquired(ShardId shard, ShardLog& log) override {
    const AuthorityEnvironment environment{context, router, sessions.get_ownership_cache(), store,
                                           options.authority};
    check(authorities.try_emplace(shard, environment, shard, log).second,
          "a shard has one authority at a time");
  }

  void on_leadership_lost(ShardId shard) override { stop_authority(shard); }

  void stop_authority(ShardId shard) override {
    if (Authority* authority = find_authority(shard)) authority->refuse_unanswered_requests();
    authorities.erase(shard);
  }

  AuthorityState get_authority_state(ShardId shard) override {
    const Authority* authority = find_authority(shard);
    if (authority != nullptr && authority->is_serving()) return AuthorityState::serving;
    return authority != nullptr && authority->is_restoring() ? AuthorityState::restoring
                                                             : AuthorityState::unavailable;
  }

  void on_progress(ShardId shard) override {
    if (Authority* authority = find_authority(shard)) authority->handle_progress();
  }

  void on_membership_learned(const Membership& membership) override {
    options.cluster_map.set_membership(membership);
    sessions.close_revoked_sessions();
  }

  StatusResult get_status() override {
    const ClusterMap& cluster_map = options.cluster_map;
    StatusResult status{.is_up = replicator.is_confirmed(),
                        .lease_ms = static_cast<std::uint32_t>(cluster_map.lease_duration / 1ms),
                        .failure_tolerance = cluster_map.failure_tolerance,
                        .shard_count = cluster_map.shard_count,
                        .awaited_servers = replicator.get_awaited_servers(),
                        .membership = cluster_map.membership,
                        .build_version = options.build_version};
    const DiskState disk_state = store.get_disk_space().state;
    status.storage = {.is_disk_low = disk_state != DiskState::normal,
                      .is_disk_full = disk_state == DiskState::full,
                      .is_out_of_space = replicator.is_out_of_space(),
                      .is_rebuilding = replicator.is_rebuilding()};
    for (const auto& [shard, authority] : authorities) {
      // After a restart during a restore, `cluster start` must succeed so that the restore can continue.
      if (!authority.is_serving() && !authority.is_restoring()) continue;
      ++status.led_shard_count;
      if (cluster_map.get_preferred_leader(shard) == options.server) ++status.preferred_shard_count;
    }
    status.detoured_servers = detours.list_detoured_servers();
    for (const auto& [name, value] : counters.get_all()) status.counters.push_back({name, value});
    return status;
  }

  [[nodiscard]] bool is_hot_leader(ServerId server) const override {
    return replicator.is_hot_leader(server);
  }

  void declare_lost(const std::vector<ServerId>& servers) override { replicator.declare_lost(servers); }

  void request_membership_change(const MembershipChange& change) override {
    replicator.request_membership_change(change);
  }

  void query_shards(const PeerQuery& query, PeerAnswer& answer) {
    for (auto& [shard, authority] : authorities) {
      if (authority.is_serving()) authority.get_inspector().answer_query(query, answer);
    }
  }

  void start_maintenance(const MaintenanceCall& call, MaintenanceService::ReplyCallback on_reply) override {
    maintenance.start_call(call, std::move(on_reply));
  }

  Authority* find_authority(ShardId shard) {
    const auto position = authorities.find(shard);
    return position == authorities.end() ? nullptr : &position->second;
  }

  void receive(Peer sender, ShardRequest& request) {
    Authority* authority = find_authority(request.shard);
    const bool is_serving = authority != nullptr && authority->is_serving();
    if (is_serving && authority->get_term() == request.term) {
      authority->receive(sender, std::move(request));
      return;
    }
    NotLeader hint;
    const bool is_valid = std::to_underlying(request.shard) < options.cluster_map.shard_count;
    const std::optional<KnownLeader> leader = is_valid ? replicator.find_leader(request.shard) : std::nullopt;
    if (leader && (leader->server != options.server || is_serving)) hint = {leader->server, leader->term};
    mesh.send(sender.server, Channel::shard_reply, ShardReply{request.request_id, sender.incarnation, hint});
  }

  bool receive(Peer sender, Channel channel, Decoder& decoder) {
    switch (channel) {
      case Channel::replication:
        return replicator.receive(sender, decoder);
      case Channel::shard_request:
        return dispatch_message<ShardRequest>(decoder,
                                              [&](ShardRequest& request) { receive(sender, request); });
      case Channel::shard_reply:
        return dispatch_message<ShardReply>(
            decoder, [&](ShardReply& reply) { router.receive(sender, std::move(reply)); });
      case Channel::holder:
        return dispatch_message<HolderMessage>(
            decoder, [&](const auto& message) { sessions.receive(sender, message); });
      case Channel::inspection:
        return dispatch_message<InspectionMessage>(
            decoder, [&](auto& message) { inspector.receive(sender, message); });
      case Channel::issuer:
        return dispatch_message<IssuerMessage>(decoder, [&](const auto& message) {
          if (Authority* authority = find_authority(message.shard)) authority->receive(sender, message);
        });
      case Channel::relay:
        break;
    }
    return false;
  }

  void flush() {
    // Proposals and frames to clients wait for the mesh's round too. Syncs do not: a commit would take
    // longer.
    const bool is_round_due = mesh.is_round_due();
    // Each step can make work for the others, all without I/O.
    for (bool has_work = true; has_work;) {
      context.scheduler.run_ready();
      if (mesh.deliver_local(handler)) continue;
      if (is_round_due && !maintenance.is_pausing_writes()) {
        for (auto& [shard, authority] : authorities) authority.flush();
      }
      maintenance.flush();
      replicator.flush();
      if (is_round_due) sessions.flush();
      has_work = mesh.deliver_local(handler) ||
                 context.scheduler.get_next_deadline() <= context.scheduler.get_time();
    }
    mesh.flush();
  }

  NodeOptions options;
  Counters counters;
  std::mt19937_64 random;
  RelayRoutes relays;
  Detours detours;
  Mesh mesh;
  ServerContext context;
  Store& store;
  LoadMeter load_meter;
  Router router;
  SessionServer sessions;
  Replicator replicator;
  std::map<ShardId, Authority> authorities;
  Inspector inspector{context,
                      options.slow_operations,
                      sessions.get_inspector(),
                      router,
                      replicator,
                      std::bind_front(&Components::query_shards, this)};
  MaintenanceService maintenance;
  Mesh::Handler handler = [this](Peer sender, Channel channel, Decoder& decoder) {
    return receive(sender, channel, decoder);
  };
};

Node::Node(const NodeOptions& options, Scheduler& scheduler, Transport& transport, Storage storage)
    : components_(std::make_unique<Components>(options, scheduler, transport, std::move(storage))) {}

Node::~Node() = default;

bool Node::receive_from_server(ServerId server, std::string_view frame) {
  return components_->mesh.receive(server, frame, components_->handler);
}

void Node::handle_client_connect(ConnectionId connection, Principal principal) {
  components_->sessions.handle_client_connect(connection, std::move(principal));
}

void Node::receive_from_client(ConnectionId connection, std::string_view frame) {
  components_->sessions.receive_from_client(connection, frame);
}

void Node::handle_client_disconnect(ConnectionId connection) {
  components_->sessions.handle_client_disconnect(connection);
}

void Node::record_iteration(Duration iteration_duration) {
  components_->load_meter.record_iteration(components_->context.scheduler.get_time(), iteration_duration);
  components_->mesh.set_own_delay(components_->load_meter.get_delay());
}

void Node::flush() { components_->flush(); }

Counters& Node::get_counters() { return components_->counters; }

std::uint64_t Node::get_sent_message_count() const { return components_->mesh.get_sent_message_count(); }

StatusResult Node::get_status() { return components_->get_status(); }

NodeMetrics Node::get_metrics() { return components_->inspector.get_metrics(get_status()); }

const ClusterMap& Node::get_cluster_map() const { return components_->options.cluster_map; }

void Node::request_membership_change(const MembershipChange& change) {
  components_->request_membership_change(change);
}

bool Node::is_quiescent() const {
  return std::ranges::all_of(components_->authorities,
                             [](const auto& element) { return element.second.is_quiescent(); });
}

}  // namespace fieldlock
