#pragma once

#include <absl/container/node_hash_map.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/base/principal.h"
#include "common/base/scheduler.h"
#include "common/protocol/client_messages.h"
#include "server/locking/holder/client_channel.h"
#include "server/mesh/mesh.h"
#include "server/mesh/server_context.h"
#include "server/session/transit_delay.h"

namespace fieldlock {

struct Session : LeasedClient {
  Principal principal;
  ClientId claimed_client{};       ///< From Hello.
  std::optional<ClientId> client;  ///< From bind_client_id; absent before Hello.
  std::uint32_t receive_version = first_negotiated_version;
  std::uint32_t send_version = first_negotiated_version;  ///< The negotiated one.
  std::uint32_t max_version = first_negotiated_version;   ///< The client's latest.
  ClientProcess process;
  NamespaceEpoch required_epoch{};
  TimePoint start_time;
  std::size_t call_count = 0;
  std::uint32_t last_uid = 0;  ///< Also charged for the calls that have no credentials.
  /// Until then, lease updates tell the client to try another server.
  TimePoint failover_advice_end = TimePoint::min();
  TimePoint next_overload_notice_time;
  TimePoint next_redirect_time;
  std::size_t announced_server_count = 0;  ///< Of the latest ServerAddresses.
  std::vector<std::string> job_names;      ///< By Call::job_number.
  TransitDelay transit_delay;
  std::vector<bool> has_results_by_shard;  ///< Whether the shard has answered a mutation of this session.

  std::string outbox;
  bool is_flush_queued = false;
  TimePoint last_frame_time = TimePoint::min();
  TimePoint flush_time = TimePoint::max();  ///< Of flush_timer.
  Timer flush_timer;
  std::uint64_t sent_revoke_sequence = 0;
  std::vector<GrantKey> unsent_revoked_keys;  ///< The keys of the next Revoke.

  void add_result_shard(ShardId shard) {
    const std::size_t index = std::to_underlying(shard);
    if (index >= has_results_by_shard.size()) has_results_by_shard.resize(index + 1);
    has_results_by_shard[index] = true;
  }
};

/// The sessions and their outgoing frames. A closed session stays until its grants are released.
class SessionTable {
 public:
  /// A session with this many calls in flight gets one frame per round interval, since more results follow.
  static constexpr std::size_t min_batched_call_count = 4;

  SessionTable(ServerContext context, Transport& transport) : context_(context), transport_(transport) {}

  [[nodiscard]] Session* find(ConnectionId connection);
  Session& find_or_add(ConnectionId connection);
  void erase(ConnectionId connection) { sessions_.erase(connection); }
  /// In no particular order.
  [[nodiscard]] const auto& get_all() const { return sessions_; }

  /// `serials` are the sorted revocations of a committed membership that the cluster map may lack.
  void set_fetched_revocations(std::vector<CertificateSerial> serials) {
    fetched_revocations_ = std::move(serials);
  }
  [[nodiscard]] bool is_revoked(const Session& session) const;
  /// Returns the open sessions with a revoked certificate, in the order of their ids.
  [[nodiscard]] std::vector<ConnectionId> find_revoked_sessions() const;
  /// Returns whether a peer knows of a revocation that this table does not. It may concern any session.
  [[nodiscard]] bool lacks_revocation() const;

  /// Queues `message` behind the keys that were revoked so far. By itself, it causes no frame until
  /// `min_frame_interval` after the previous one.
  void send(Session& session, const ServerMessage& message, Duration min_frame_interval = {});
  /// The same for a message that leaves with the next one. `session` must be open.
  void append_without_flush(Session& session, const ServerMessage& message);
  /// Adds `key` to the next Revoke and returns its sequence. It leaves with any frame, but causes none.
  std::uint64_t add_revoked_key(Session& session, const GrantKey& key);
  /// Makes a flush send a frame to `session`: the next flush, unless the previous frame is too recent.
  void queue_flush(Session& session, Duration min_frame_interval = {});
  void flush();

  /// Sends the queued messages and closes the connection.
  void close_connection(Session& session);

 private:
  void append_message(Session& session, const ServerMessage& message);
  void append_revoke(Session& session);
  void send_frame(Session& session);

  ServerContext context_;
  Transport& transport_;
  absl::node_hash_map<ConnectionId, Session> sessions_;
  std::vector<ConnectionId> flush_queue_;
  std::vector<CertificateSerial> fetched_revocations_;
};

}  // namespace fieldlock
