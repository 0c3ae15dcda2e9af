#pragma once

#include <deque>
#include <string>
#include <vector>

#include "contents/store/backends/posted_object_store.h"
#include "server/runtime/client_acceptor.h"
#include "server/runtime/data_directory.h"
#include "server/runtime/loop_thread.h"
#include "server/runtime/membership_writer.h"
#include "server/runtime/metrics/metrics_service.h"
#include "server/runtime/node/node.h"
#include "server/runtime/peer_links.h"

namespace fieldlock {

struct ListeningSockets {
  ListeningSocket client;
  ListeningSocket peer;
  Descriptor metrics;  ///< Closed if none is configured.
};

/// Connects a Node to real sockets, storage and threads. `loop` is the peer loop, which the caller runs.
class NodeHost {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  NodeHost(EventLoop& loop, const ServerConfig& config, const LoopOptions& loop_options,
           const StoredMap& stored_map, const TlsContext& tls, ListeningSockets sockets,
           OpenedStorage storage);
  ~NodeHost();

  [[nodiscard]] StatusResult get_status() { return node_.get_status(); }
  [[nodiscard]] bool is_confirmed() const { return node_.is_confirmed(); }
  [[nodiscard]] bool has_leaderless_shard() const { return node_.has_leaderless_shard(); }
  void prepare_stop(Node::StopCallback on_ready) { node_.prepare_stop(std::move(on_ready)); }
  void collect_metrics(std::move_only_function<void(NodeMetrics)> on_metrics) {
    node_.collect_metrics(std::move(on_metrics));
  }
  /// Returns the clocks that the peer loop reads for the processor time of each loop.
  [[nodiscard]] std::vector<LoopClock> list_loop_clocks();

 private:
  struct Traffic {
    void record(std::string_view frame) const {
      ++*frame_count;
      *byte_count += frame.size();
    }
    std::uint64_t* frame_count = nullptr;
    std::uint64_t* byte_count = nullptr;
  };

  /// The sockets of one loop.
  struct LoopTransport final : Transport {
    LoopTransport(NodeHost& owner, EventLoop& loop, LoopId id, const TlsContext& tls);
    void send_to_server(ServerId server, std::string_view frame) override;
    void send_to_client(ConnectionId connection, std::string_view frame) override;
    void close_client(ConnectionId connection) override { clients.close_connection(connection); }

    NodeHost& host;
    ClientConnections clients;
    Traffic client_traffic;
  };

  [[nodiscard]] std::deque<LoopTransport> create_transports(const TlsContext& tls);
  [[nodiscard]] std::vector<LoopHost> list_loop_hosts(const std::optional<StoreConfig>& store);
  [[nodiscard]] std::vector<ClientConnections*> list_session_connections();
  void start_loop(LoopId id);
  void log_status_change();

  EventLoop& loop_;
  LoopOptions loop_options_;
  std::deque<LoopThread>
      threads_;  ///< Of the other loops. They outlive the storage, whose threads post to them.
  OpenedStorage storage_;
  MembershipWriter membership_writer_;
  PeerLinks peers_;
  Traffic peer_traffic_;
  std::deque<LoopTransport> transports_;         ///< By LoopId.
  std::deque<PostedObjectStore> object_stores_;  ///< By LoopId; empty without a content store.
  Node node_;
  ClientAcceptor acceptor_;
  std::uint64_t membership_version_ = 0;  ///< The latest that `peers_` was told.
  std::string logged_status_;
  Timer status_timer_;
};

}  // namespace fieldlock
