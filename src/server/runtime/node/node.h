#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "common/base/counters.h"
#include "common/base/scheduler.h"
#include "common/protocol/cluster_map.h"
#include "common/protocol/store_location.h"
#include "contents/store/object_store.h"
#include "server/maintenance/inspection/inspector.h"
#include "server/mesh/mesh.h"
#include "server/replication/replicator.h"
#include "server/runtime/node/loop_options.h"
#include "server/session/session_server.h"
#include "server/shard/authority_options.h"
#include "server/storage/completion_poster.h"

namespace fieldlock {

struct NodeOptions {
  ClusterMap cluster_map;
  ServerId server{};
  std::uint64_t random_seed = 0;  ///< Must differ at each start: it determines the incarnation.
  std::string build_version;
  LoopOptions loops;
  RoundOptions rounds;
  RelayOptions relay;
  DetourOptions detour;
  ReplicationOptions replication;
  SessionServerOptions session;
  AuthorityOptions authority;
  SlowOperationOptions slow_operations;
  std::optional<StoreLocation> store_location;
};

/// What the host of a Node provides for one event loop.
struct LoopHost {
  Scheduler& scheduler;  ///< Its time must be set. All loops of a server read one clock.
  Transport& transport;  ///< Only the peer loop sends to servers.
  /// Thread-safe. Runs actions on the loop in order, as input of its next iteration.
  CompletionPoster post;
  ObjectStore* object_store = nullptr;  ///< Null exactly if NodeOptions::store_location is absent.
};

/// All protocol logic of one server, in fieldlockd and in the simulator. It performs no I/O and reads no
/// clock. For each loop its host repeats: read input, Scheduler::set_time, deliver the input and the posted
/// actions, flush, sleep until input or Scheduler::get_next_deadline. A method with a LoopId runs on that
/// loop, and any other on the peer loop. The node is created before the loops run and destroyed after they
/// have stopped; no storage callback or posted action may run later.
class Node {
 public:
  /// The host stores its argument for Storage::stop_record.
  using StopCallback = std::move_only_function<void(std::string stop_record)>;

  /// `hosts` has an element for each loop of `options`.
  Node(const NodeOptions& options, std::span<const LoopHost> hosts, Storage storage);
  Node(const Node&) = delete;
  Node& operator=(const Node&) = delete;
  Node(Node&&) = delete;
  Node& operator=(Node&&) = delete;
  ~Node();

  /// Returns false if the frame is malformed; the host then closes the connection.
  [[nodiscard]] bool receive_from_server(ServerId server, std::string_view frame);
  /// Precedes the frames of `connection`.
  void handle_client_connect(LoopId loop, ConnectionId connection, Principal principal);
  void receive_from_client(LoopId loop, ConnectionId connection, std::string_view frame);
  void handle_client_disconnect(LoopId loop, ConnectionId connection);

  /// Runs the scheduler's ready work, and sends all resulting frames.
  void flush(LoopId loop);
  /// Reports the length of one iteration of the event loop, from which admission control detects overload.
  void record_iteration(LoopId loop, Duration iteration_duration);

  [[nodiscard]] Counters& get_counters(LoopId loop);
  [[nodiscard]] const LoopLayout& get_layout() const;
  /// Returns the number of messages sent to other servers.
  [[nodiscard]] std::uint64_t get_sent_message_count() const;
  [[nodiscard]] std::uint32_t get_request_epoch() const;
  [[nodiscard]] bool has_stalled_loop() const;
  /// See Replicator::is_superseded.
  [[nodiscard]] bool is_superseded() const;
  /// See Replicator::is_confirmed.
  [[nodiscard]] bool is_confirmed() const;
  /// Returns whether some shard of which this server is a member has no known leader.
  [[nodiscard]] bool has_leaderless_shard() const;
  /// Returns the status without counters.
  [[nodiscard]] StatusResult get_status();
  /// `on_metrics` runs when every loop has answered.
  void collect_metrics(std::move_only_function<void(NodeMetrics)> on_metrics);
  [[nodiscard]] const ClusterMap& get_cluster_map() const;
  /// See Replicator::request_membership_change.
  void request_membership_change(const MembershipChange& change);
  /// See hand_over_server. Call it at most once. The host may stop the server without waiting for `on_ready`.
  void prepare_stop(StopCallback on_ready);

  /// Returns whether the shards that this server leads have no transaction, held lock or unreported total.
  /// No loop may run during the call.
  [[nodiscard]] bool is_quiescent() const;

 private:
  class Components;
  std::unique_ptr<Components> components_;
};

}  // namespace fieldlock
