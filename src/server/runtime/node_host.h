#pragma once

#include <string>

#include "server/runtime/client_connections.h"
#include "server/runtime/data_directory.h"
#include "server/runtime/membership_writer.h"
#include "server/runtime/network_thread.h"
#include "server/runtime/node/node.h"
#include "server/runtime/peer_links.h"

namespace fieldlock {

struct ListeningSockets {
  Descriptor client;
  Descriptor peer;
  Descriptor metrics;  ///< Closed if none is configured.
};

/// The cluster map with the latest membership, and the directory whose membership file holds that.
struct StoredMap {
  ClusterMap cluster_map;
  std::filesystem::path directory;
};

/// Connects a Node to real sockets and storage. It works while `loop` runs.
class NodeHost final : public Transport {
 public:
  NodeHost(EventLoop& loop, const ServerConfig& config, const StoredMap& stored_map, const TlsContext& tls,
           ListeningSockets sockets, OpenedStorage storage);
  ~NodeHost() override;

  [[nodiscard]] StatusResult get_status() { return node_.get_status(); }
  void collect_metrics(std::move_only_function<void(NodeMetrics)> on_metrics) {
    node_.collect_metrics(std::move(on_metrics));
  }

  void send_to_server(ServerId server, std::string_view frame) override {
    peer_traffic_.record(frame);
    peer_thread_.get_output().push(std::to_underlying(server), frame);
  }
  void send_to_client(ConnectionId connection, std::string_view frame) override {
    client_traffic_.record(frame);
    client_thread_.get_output().push(std::to_underlying(connection), frame);
  }
  void close_client(ConnectionId connection) override {
    client_thread_.get_output().push(std::to_underlying(connection), std::nullopt);
  }

 private:
  struct Traffic {
    void record(std::string_view frame) {
      ++frame_count;
      byte_count += frame.size();
    }
    std::uint64_t& frame_count;
    std::uint64_t& byte_count;
  };
  using OptionalFrame = std::optional<std::string_view>;

  // These run on the node's loop.
  void receive_from_server(std::uint64_t server, OptionalFrame frame);
  void receive_from_client(std::uint64_t connection, OptionalFrame frame);
  // These run on the loop of their connections.
  void announce_client(ConnectionId connection, Principal principal);
  void write_to_server(std::uint64_t server, OptionalFrame frame);
  void write_to_client(std::uint64_t connection, OptionalFrame frame);

  void log_status_change();

  EventLoop& loop_;
  OpenedStorage storage_;
  NetworkThread peer_thread_;
  NetworkThread client_thread_;
  MembershipWriter membership_writer_;
  PeerLinks peers_;
  ClientConnections clients_;
  Node node_;
  Traffic peer_traffic_{node_.get_counters(peer_loop).get("network.peer_frames_sent"),
                        node_.get_counters(peer_loop).get("network.peer_bytes_sent")};
  Traffic client_traffic_{node_.get_counters(peer_loop).get("network.client_frames_sent"),
                          node_.get_counters(peer_loop).get("network.client_bytes_sent")};
  std::uint64_t membership_version_ = 0;  ///< The latest that `peers_` was told.
  std::string logged_status_;
  Timer status_timer_;
};

}  // namespace fieldlock
