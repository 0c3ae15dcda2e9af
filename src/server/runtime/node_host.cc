#include "server/runtime/node_host.h"

#include <algorithm>
#include <cstdlib>

#include "common/base/prefaulted_heap.h"
#include "common/base/thread_placement.h"
#include "common/net/random_seed.h"
#include "server/runtime/build_version.h"
#include "server/runtime/server_location.h"
#include "server/runtime/thread_plan.h"

namespace fieldlock {
namespace {

/// fieldlockd.service does not restart after it, because the restarted process would supersede the other one.
constexpr int superseded_exit_code = 3;

[[noreturn]] void exit_as_superseded() {
  log_error("another process with this server_id has joined the cluster since this one; exiting");
  std::_Exit(superseded_exit_code);
}

CollectionOptions make_collection_options(const ServerConfig& config,
                                          const std::filesystem::path& data_directory) {
  CollectionOptions options;
  options.pass_interval = std::min<Duration>(options.pass_interval, config.content_retention_ms * 1ms / 5);
  options.server_location = compute_server_location(data_directory);
  return options;
}

}  // namespace

NodeHost::LoopTransport::LoopTransport(NodeHost& owner, EventLoop& loop, LoopId id, const TlsContext& tls)
    : host(owner),
      clients(loop, tls,
              {.on_connect = std::bind_front(&Node::handle_client_connect, &owner.node_, id),
               .on_frame = std::bind_front(&Node::receive_from_client, &owner.node_, id),
               .on_disconnect = std::bind_front(&Node::handle_client_disconnect, &owner.node_, id)}) {}

void NodeHost::LoopTransport::send_to_server(ServerId server, std::string_view frame) {
  host.peer_traffic_.record(frame);
  host.peers_.send_frame(server, frame);
}

void NodeHost::LoopTransport::send_to_client(ConnectionId connection, std::string_view frame) {
  client_traffic.record(frame);
  clients.send_frame(connection, frame);
}

NodeHost::NodeHost(EventLoop& loop, const ServerConfig& config, const LoopOptions& loop_options,
                   const StoredMap& stored_map, const TlsContext& tls, ListeningSockets sockets,
                   OpenedStorage storage)
    : loop_(loop),
      loop_options_(loop_options),
      threads_(loop_options.get_loop_count() - 1),
      storage_(std::move(storage)),
      membership_writer_(loop, config, stored_map, *storage_.journal.journal),
      peers_(loop, tls, config, std::move(sockets.peer),
             [this](ServerId server, std::string_view frame) {
               if (!node_.receive_from_server(server, frame)) peers_.reject_link(server);
             }),
      transports_(create_transports(tls)),
      node_({.cluster_map = stored_map.cluster_map,
             .server = config.server,
             .random_seed = read_random_seed(),
             .build_version = get_build_version(),
             .loops = loop_options,
             .replication = {.checkpoint_bytes = std::size_t{config.checkpoint_mib} << 20U,
                             .retained_log_percent = config.retained_log_percent,
                             .pipeline = {.are_all_followers_eager = count_local_servers(config) == 1},
                             .health = {.slow_round_trip = config.slow_server_ms * 1ms}},
             .authority = {.max_cached_bytes = std::size_t{config.row_cache_mib} << 20U,
                           .collection = make_collection_options(config, stored_map.data_directory),
                           .content_retention = config.content_retention_ms * 1ms,
                           .log_warning = log_warning},
             .slow_operations = {config.slow_operation_ms * 1ms, log_warning},
             .store_location = config.store ? std::optional{config.store->location} : std::nullopt},
            list_loop_hosts(config.store),
            {.journal = *storage_.journal.journal,
             .store = *storage_.store.store,
             .recovered_journal = std::move(storage_.journal.recovered),
             .recovered_store = std::move(storage_.store.recovered),
             .membership_store = &membership_writer_,
             .is_rebuilding = storage_.is_rebuilding,
             .lost_shards = storage_.lost_shards,
             .spill_files = storage_.spill_directory.get(),
             .stop_record = storage_.stop_record}),
      acceptor_(std::move(sockets.client), transports_.front().clients, list_session_connections()) {
  Counters& counters = node_.get_counters(peer_loop);
  peer_traffic_ = {&counters.get("network.peer_frames_sent"), &counters.get("network.peer_bytes_sent")};
  peers_.update_membership(stored_map.cluster_map.membership);
  for (std::size_t index = 0; index < transports_.size(); ++index) start_loop(static_cast<LoopId>(index));
  log_status_change();
}

NodeHost::~NodeHost() {
  for (LoopThread& thread : threads_) thread.stop();
  loop_.set_flush_hook(nullptr);
}

std::deque<NodeHost::LoopTransport> NodeHost::create_transports(const TlsContext& tls) {
  std::deque<LoopTransport> transports;
  transports.emplace_back(*this, loop_, peer_loop, tls);
  for (LoopThread& thread : threads_)
    transports.emplace_back(*this, thread.get_loop(), static_cast<LoopId>(transports.size()), tls);
  return transports;
}

std::vector<LoopHost> NodeHost::list_loop_hosts(const std::optional<StoreConfig>& store) {
  const std::shared_ptr<StoreBackend> backend = store ? open_store_backend(*store) : nullptr;
  std::vector<LoopHost> hosts;
  for (LoopTransport& transport : transports_) {
    EventLoop& loop = transport.clients.get_loop();
    hosts.push_back({loop.get_scheduler(), transport, std::bind_front(&EventLoop::post, &loop)});
    if (backend)
      hosts.back().object_store =
          &object_stores_.emplace_back(loop.get_scheduler(), hosts.back().post, backend);
  }
  return hosts;
}

std::vector<ClientConnections*> NodeHost::list_session_connections() {
  std::vector<ClientConnections*> connections;
  for (const LoopId id : node_.get_layout().session_loops)
    connections.push_back(&transports_[std::to_underlying(id)].clients);
  return connections;
}

void NodeHost::start_loop(LoopId id) {
  LoopTransport& transport = transports_[std::to_underlying(id)];
  Counters& counters = node_.get_counters(id);
  transport.client_traffic = {&counters.get("network.client_frames_sent"),
                              &counters.get("network.client_bytes_sent")};
  EventLoop& loop = transport.clients.get_loop();
  loop.set_flush_hook([this, id, &loop] {
    if (id == peer_loop && node_.is_superseded()) exit_as_superseded();
    node_.record_iteration(id, loop.get_last_iteration_duration());
    node_.flush(id);
  });
  if (id == peer_loop) return;
  threads_[std::to_underlying(id) - 1].start(get_loop_name(loop_options_, id), [] {
    use_prefaulted_heap();
    place_thread(ThreadRole::event_loop);
  });
}

std::vector<LoopClock> NodeHost::list_loop_clocks() {
  std::vector<LoopClock> clocks{{get_loop_name(loop_options_, peer_loop), CLOCK_THREAD_CPUTIME_ID}};
  for (LoopThread& thread : threads_)
    clocks.push_back(
        {get_loop_name(loop_options_, static_cast<LoopId>(clocks.size())), thread.get_cpu_clock()});
  return clocks;
}

void NodeHost::log_status_change() {
  const StatusResult status = node_.get_status();
  if (std::exchange(membership_version_, status.membership.version) != status.membership.version)
    peers_.update_membership(status.membership);
  std::string text =
      fmt::format("{}, leading {} shards", status.is_up ? "up" : "catching up", status.led_shard_count);
  if (!status.awaited_servers.empty()) text += ", waiting for servers";
  for (const ServerId server : status.awaited_servers) text += fmt::format(" {}", std::to_underlying(server));
  if (node_.has_stalled_loop()) text = "an event loop is stalled; exchanging no frames with other servers";
  if (text != logged_status_) log_info(text);
  logged_status_ = std::move(text);
  status_timer_ = Timer{loop_.get_scheduler(), 1s, [this] { log_status_change(); }};
}

}  // namespace fieldlock
