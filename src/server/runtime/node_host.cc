#include "server/runtime/node_host.h"

#include <algorithm>

#include "common/net/random_seed.h"
#include "server/runtime/build_version.h"
#include "server/runtime/thread_plan.h"

namespace fieldlock {

NodeHost::NodeHost(EventLoop& loop, const ServerConfig& config, const StoredMap& stored_map,
                   const TlsContext& tls, ListeningSockets sockets, OpenedStorage storage)
    : loop_(loop),
      storage_(std::move(storage)),
      peer_thread_(loop, has_network_threads(config), std::bind_front(&NodeHost::receive_from_server, this),
                   std::bind_front(&NodeHost::write_to_server, this)),
      client_thread_(loop, has_network_threads(config), std::bind_front(&NodeHost::receive_from_client, this),
                     std::bind_front(&NodeHost::write_to_client, this)),
      membership_writer_(loop, stored_map.directory, config.cluster_map.name_hash_seed),
      peers_(peer_thread_.get_loop(), tls, config, std::move(sockets.peer),
             [this](ServerId server, std::string_view frame) {
               peer_thread_.get_input().push(std::to_underlying(server), frame);
             }),
      clients_(client_thread_.get_loop(), tls, std::move(sockets.client),
               {.on_connect = std::bind_front(&NodeHost::announce_client, this),
                .on_frame =
                    [this](ConnectionId id, std::string_view frame) {
                      client_thread_.get_input().push(std::to_underlying(id), frame);
                    },
                .on_disconnect =
                    [this](ConnectionId id) {
                      client_thread_.get_input().push(std::to_underlying(id), std::nullopt);
                    }}),
      node_({.cluster_map = stored_map.cluster_map,
             .server = config.server,
             .random_seed = read_random_seed(),
             .build_version = get_build_version(),
             .replication = {.checkpoint_bytes = std::size_t{config.checkpoint_mib} << 20U},
             .authority = {.max_server_cached_bytes = std::size_t{config.row_cache_mib} << 20U,
                           .content_retention = config.content_retention_ms * 1ms},
             .slow_operations = {config.slow_operation_ms * 1ms, log_warning}},
            std::array{LoopHost{loop.get_scheduler(), *this, std::bind_front(&EventLoop::post, &loop)}},
            {.journal = *storage_.journal.journal,
             .store = *storage_.store.store,
             .recovered_journal = std::move(storage_.journal.recovered),
             .recovered_store = std::move(storage_.store.recovered),
             .membership_store = &membership_writer_,
             .is_rebuilding = storage_.is_rebuilding}) {
  loop_.set_flush_hook([this] {
    node_.record_iteration(peer_loop, loop_.get_last_iteration_duration());
    node_.flush(peer_loop);
    peer_thread_.get_output().flush();
    client_thread_.get_output().flush();
  });
  peers_.update_membership(stored_map.cluster_map.membership);
  peer_thread_.start("network-peers");
  client_thread_.start("network-clients");
  log_status_change();
}

NodeHost::~NodeHost() {
  client_thread_.stop();
  peer_thread_.stop();
  loop_.set_flush_hook(nullptr);
}

void NodeHost::receive_from_server(std::uint64_t server, OptionalFrame frame) {
  if (frame && !node_.receive_from_server(static_cast<ServerId>(server), *frame))
    peer_thread_.get_output().push(server, std::nullopt);
}

void NodeHost::receive_from_client(std::uint64_t connection, OptionalFrame frame) {
  if (!frame) return node_.handle_client_disconnect(peer_loop, ConnectionId{connection});
  node_.receive_from_client(peer_loop, ConnectionId{connection}, *frame);
}

void NodeHost::announce_client(ConnectionId connection, Principal principal) {
  Action announce = [this, connection, principal = std::move(principal)]() mutable {
    node_.handle_client_connect(peer_loop, connection, std::move(principal));
  };
  // Posted actions run in order, so this one precedes the batch with the connection's first frame.
  if (&client_thread_.get_loop() == &loop_) return announce();
  loop_.post(std::move(announce));
}

void NodeHost::write_to_server(std::uint64_t server, OptionalFrame frame) {
  if (!frame) return peers_.reject_link(static_cast<ServerId>(server));
  peers_.send_frame(static_cast<ServerId>(server), *frame);
}

void NodeHost::write_to_client(std::uint64_t connection, OptionalFrame frame) {
  if (!frame) return clients_.close_connection(ConnectionId{connection});
  clients_.send_frame(ConnectionId{connection}, *frame);
}

void NodeHost::log_status_change() {
  const StatusResult status = node_.get_status();
  if (std::exchange(membership_version_, status.membership.version) != status.membership.version) {
    peer_thread_.get_loop().post(
        [this, membership = status.membership] { peers_.update_membership(membership); });
  }
  std::string text =
      fmt::format("{}, leading {} shards", status.is_up ? "up" : "catching up", status.led_shard_count);
  if (!status.awaited_servers.empty()) text += ", waiting for servers";
  for (const ServerId server : status.awaited_servers) text += fmt::format(" {}", std::to_underlying(server));
  if (text != logged_status_) log_info(text);
  logged_status_ = std::move(text);
  status_timer_ = Timer{loop_.get_scheduler(), 1s, [this] { log_status_change(); }};
}

}  // namespace fieldlock
