#pragma once

#include <string>

#include "node/node.h"
#include "server/client_connections.h"
#include "server/data_directory.h"
#include "server/peer_links.h"

namespace fieldlock {

struct ListeningSockets {
  Descriptor client;
  Descriptor peer;
};

/// Connects a Node to real sockets and storage. It works while `loop` runs.
class NodeHost final : public Transport {
 public:
  NodeHost(EventLoop& loop, const ServerConfig& config, const TlsContext& tls, ListeningSockets sockets,
           OpenedStorage storage);
  ~NodeHost() override { loop_.set_flush_hook(nullptr); }

  void send_to_server(ServerId server, std::string_view frame) override { peers_.send_frame(server, frame); }
  void send_to_client(ConnectionId connection, std::string_view frame) override {
    clients_.send_frame(connection, frame);
  }
  void close_client(ConnectionId connection) override { clients_.close_connection(connection); }

 private:
  void log_status_change();

  EventLoop& loop_;
  OpenedStorage storage_;
  PeerLinks peers_;
  ClientConnections clients_;
  Node node_;
  std::string logged_status_;
  Timer status_timer_;
};

}  // namespace fieldlock
