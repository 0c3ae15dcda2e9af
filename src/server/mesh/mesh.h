#pragma once

#include <cstdint>
#include <functional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/codec.h"
#include "common/base/ids.h"
#include "common/base/scheduler.h"
#include "server/mesh/detours.h"
#include "server/mesh/relay_routes.h"

namespace fieldlock {

/// The sockets of a server, real or simulated. No method calls back into the server.
class Transport {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  virtual ~Transport() = default;
  /// Best effort: the frame may be lost, duplicated or reordered.
  virtual void send_to_server(ServerId server, std::string_view frame) = 0;
  /// Reliable and ordered until the connection closes. An unknown `connection` is ignored.
  virtual void send_to_client(ConnectionId connection, std::string_view frame) = 0;
  /// Closes after the frames already sent.
  virtual void close_client(ConnectionId connection) = 0;
};

/// Selects a message's type and receiver.
enum class Channel : std::uint8_t {
  replication,    ///< ReplicationMessage
  shard_request,  ///< ShardRequest
  shard_reply,    ///< ShardReply
  holder,         ///< HolderMessage
  issuer,         ///< IssuerMessage
  inspection,     ///< InspectionMessage
  relay,          ///< RelayMessage, which the mesh handles itself
  last = relay,
};

/// A running server process.
struct Peer {
  ServerId server{};
  Incarnation incarnation{};
  auto operator<=>(const Peer&) const = default;
};

/// Whether a message justifies a frame by itself.
enum class Urgency : std::uint8_t {
  immediate,
  deferred,  ///< Leaves with the next frame to that server, or after Mesh::max_deferral.
};

/// Coalesces the messages to each server, itself included, into one frame per flush. Frames are numbered, and
/// a receiver drops any frame that is not newer than the last, so messages from one incarnation can be lost
/// but never duplicated or reordered. A frame keeps its number through relays and detours, so that also
/// holds when a route changes.
class Mesh {
 public:
  static constexpr Duration max_deferral = 10ms;

  /// Reads one message from `decoder` and handles it. Returns false if it is malformed.
  using Handler = std::function<bool(Peer sender, Channel channel, Decoder& decoder)>;

  /// Without `relays` and `detours`, all frames go directly.
  Mesh(Scheduler& scheduler, Transport& transport, Peer self, std::uint32_t server_count,
       RelayRoutes* relays = nullptr, Detours* detours = nullptr);

  /// See RelayRoutes::configure and Detours::set_members.
  void configure_relays(const ClusterMap& cluster_map, const std::set<ServerId>& neighbors);

  template <class Message>
  void send(ServerId server, Channel channel, const Message& message, Urgency urgency = Urgency::immediate) {
    send_within(urgency == Urgency::deferred ? max_deferral : Duration{}, server, channel, message);
  }

  /// The message leaves with the next frame to `server`, or after `max_delay`.
  template <class Message>
  void send_within(Duration max_delay, ServerId server, Channel channel, const Message& message) {
    std::string& buffer = prepare_outbox(server, max_delay);
    append_encoded(buffer, channel);
    append_encoded(buffer, message);
  }

  /// Passes the messages of `frame` to `handler`. Returns false if the frame is malformed.
  [[nodiscard]] bool receive(ServerId server, std::string_view frame, const Handler& handler);

  /// Passes the messages that this server sent to itself to `handler`. Returns false if there were none.
  bool deliver_local(const Handler& handler);

  /// Sends the frames that are due, if a round is due.
  void flush();
  /// A relaying server of a large cluster sends its frames in rounds. Otherwise a round is always due.
  [[nodiscard]] bool is_round_due() const { return scheduler_.get_time() >= next_round_time_; }
  /// Returns how much longer than over direct links a reply may take, because of relays and rounds.
  [[nodiscard]] Duration get_reply_allowance() const;

  [[nodiscard]] Peer get_self() const { return self_; }

  /// Returns the number of messages sent to other servers.
  [[nodiscard]] std::uint64_t get_sent_message_count() const { return sent_message_count_; }

  /// Returns when a frame from `server` last arrived; TimePoint::min() if none has.
  [[nodiscard]] TimePoint get_last_receive_time(ServerId server) const;

  /// Returns whether the latest frame from `peer.server` came from another incarnation than `peer`.
  [[nodiscard]] bool is_superseded(Peer peer) const;

  /// Returns a number that changes whenever messages to or from `server` may have been lost, as far as this
  /// server has noticed. Loss is noticed with the next frame that arrives from `server`.
  [[nodiscard]] std::uint64_t get_loss_generation(ServerId server) const;

  /// A coarse logical clock: the highest value that any server has reached. It advances about once a minute.
  [[nodiscard]] std::uint32_t get_request_epoch() const { return request_epoch_; }
  void raise_request_epoch(std::uint32_t epoch);

  /// Returns how long input waits for the thread of `server`, according to its latest frame.
  [[nodiscard]] Duration get_delay(ServerId server) const {
    return peers_.at(std::to_underlying(server)).delay;
  }
  void set_own_delay(Duration delay) { peers_[std::to_underlying(self_.server)].delay = delay; }

 private:
  struct FrameHeader {
    Incarnation incarnation{};
    std::uint64_t sequence = 0;
    std::uint64_t gap_count = 0;  ///< Gaps that the sender has seen in the frames from the receiver.
    std::uint32_t request_epoch = 0;
    Duration delay{};
  };

  /// The last frame that was accepted from one incarnation.
  struct Inbound {
    Incarnation incarnation{};
    std::uint64_t sequence = 0;
  };

  struct PeerState {
    std::string outbox;
    TimePoint send_deadline = TimePoint::max();
    bool has_relay_message = false;  ///< In the outbox, which must therefore go directly.
    std::uint64_t sent_frame_count = 0;
    std::vector<Inbound> inbound;  ///< Most recently heard last.
    std::uint64_t gap_count = 0;
    std::uint64_t reported_gap_count = 0;
    std::uint64_t loss_generation = 0;
    TimePoint last_receive_time = TimePoint::min();
    Duration delay{};
  };

  enum class Path : std::uint8_t { direct, detour, relayed };

  std::string& prepare_outbox(ServerId server, Duration max_delay);
  void send_frame(ServerId server);
  static bool accept_header(PeerState& peer, const FrameHeader& header);
  bool receive_frame(ServerId server, std::string_view frame, Path path, const Handler& handler);
  bool dispatch(Peer sender, Decoder& decoder, Path path, const Handler& handler);
  void schedule_flush(TimePoint time);
  void schedule_epoch_advance();

  void send_relay_message(ServerId server, const RelayMessage& message);
  /// Moves the outbox of `server` into that of a relay. Returns false if it must go directly.
  bool relay_frame(ServerId server);
  void prepare_relayed_frames();
  bool receive_relay_message(ServerId sender, Decoder& decoder, const Handler& handler);
  bool receive_relayed_frame(ServerId sender, const RelayedFrame& relayed, const Handler& handler);

  Scheduler& scheduler_;
  Transport& transport_;
  Peer self_;
  RelayRoutes* relays_;
  Detours* detours_;
  std::vector<PeerState> peers_;
  std::vector<ServerId> pending_servers_;  ///< Other servers whose outbox is not empty.
  std::string local_frame_;
  std::uint32_t request_epoch_ = 1;
  Timer epoch_timer_;
  std::uint64_t sent_message_count_ = 0;
  TimePoint next_round_time_ = TimePoint::min();
  TimePoint deferral_deadline_;  ///< Of deferral_timer_.
  Timer deferral_timer_;
};

}  // namespace fieldlock
