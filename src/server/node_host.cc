#include "server/node_host.h"

#include "net/random_seed.h"

namespace fieldlock {

NodeHost::NodeHost(EventLoop& loop, const ServerConfig& config, const TlsContext& tls,
                   ListeningSockets sockets, OpenedStorage storage)
    : loop_(loop),
      storage_(std::move(storage)),
      peers_(loop, tls, config, std::move(sockets.peer), std::bind_front(&Node::receive_from_server, &node_)),
      clients_(loop, tls, std::move(sockets.client),
               {.on_frame = std::bind_front(&Node::receive_from_client, &node_),
                .on_disconnect = std::bind_front(&Node::handle_client_disconnect, &node_)}),
      node_({.cluster_map = config.cluster_map, .server = config.server, .random_seed = read_random_seed()},
            loop.get_scheduler(), *this,
            {.journal = *storage_.journal.journal,
             .store = *storage_.store.store,
             .recovered_journal = std::move(storage_.journal.recovered),
             .recovered_store = std::move(storage_.store.recovered)}) {
  loop_.set_flush_hook([this] { node_.flush(); });
  log_status_change();
}

void NodeHost::log_status_change() {
  const StatusResult status = node_.get_status();
  std::string text =
      fmt::format("{}, leading {} shards", status.is_up ? "up" : "catching up", status.led_shard_count);
  if (!status.awaited_servers.empty()) text += ", waiting for servers";
  for (const ServerId server : status.awaited_servers) text += fmt::format(" {}", std::to_underlying(server));
  if (text != logged_status_) log_info(text);
  logged_status_ = std::move(text);
  status_timer_ = Timer{loop_.get_scheduler(), 1s, [this] { log_status_change(); }};
}

}  // namespace fieldlock
