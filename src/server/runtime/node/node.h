#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

#include "common/base/counters.h"
#include "common/base/scheduler.h"
#include "common/protocol/cluster_map.h"
#include "server/maintenance/inspection/inspector.h"
#include "server/mesh/mesh.h"
#include "server/replication/replicator.h"
#include "server/session/session_server.h"
#include "server/shard/authority_options.h"

namespace fieldlock {

struct NodeOptions {
  ClusterMap cluster_map;
  ServerId server{};
  std::uint64_t random_seed = 0;  ///< Must differ at each start: it determines the incarnation.
  std::string build_version;
  RelayOptions relay;
  DetourOptions detour;
  ReplicationOptions replication;
  SessionServerOptions session;
  AuthorityOptions authority;
  SlowOperationOptions slow_operations;
};

/// All protocol logic of one server. It performs no I/O, reads no clock and runs on one thread, in fieldlockd
/// and in the simulator. Its host repeats: read input, Scheduler::set_time, deliver the input and the storage
/// callbacks, flush, sleep until input or Scheduler::get_next_deadline. No storage callback may run after the
/// node is destroyed.
class Node {
 public:
  /// The scheduler's time must be set.
  Node(const NodeOptions& options, Scheduler& scheduler, Transport& transport, Storage storage);
  Node(const Node&) = delete;
  Node& operator=(const Node&) = delete;
  Node(Node&&) = delete;
  Node& operator=(Node&&) = delete;
  ~Node();

  /// Returns false if the frame is malformed; the host then closes the connection.
  [[nodiscard]] bool receive_from_server(ServerId server, std::string_view frame);
  /// Precedes the frames of `connection`.
  void handle_client_connect(ConnectionId connection, Principal principal);
  void receive_from_client(ConnectionId connection, std::string_view frame);
  void handle_client_disconnect(ConnectionId connection);

  /// Runs the scheduler's ready work, and sends all resulting frames.
  void flush();
  /// Reports the length of one iteration of the event loop, from which admission control detects overload.
  void record_iteration(Duration iteration_duration);

  [[nodiscard]] Counters& get_counters();
  /// Returns the number of messages sent to other servers.
  [[nodiscard]] std::uint64_t get_sent_message_count() const;
  [[nodiscard]] StatusResult get_status();
  [[nodiscard]] NodeMetrics get_metrics();
  [[nodiscard]] const ClusterMap& get_cluster_map() const;
  /// See Replicator::request_membership_change.
  void request_membership_change(const MembershipChange& change);
  /// Returns whether the shards that this server leads have no transaction, held lock or unreported total.
  [[nodiscard]] bool is_quiescent() const;

 private:
  class Components;
  std::unique_ptr<Components> components_;
};

}  // namespace fieldlock
