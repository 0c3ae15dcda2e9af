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
#include "server/mesh/mesh_endpoint.h"
#include "server/mesh/relay_routes.h"
#include "server/mesh/round_trip_meter.h"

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

/// Coalesces the messages to each other server, from all loops, into one frame per round. Frames are
/// numbered, and a receiver drops any frame that is not newer than the last, so messages from one incarnation
/// can be lost but never duplicated or reordered. A frame keeps its number through relays and detours, so
/// that also holds when a route changes.
class Mesh : public MeshEndpoint {
 public:
  /// Without `relays` and `detours`, all frames go directly.
  Mesh(Scheduler& scheduler, Transport& transport, Peer self, std::uint32_t server_count,
       RelayRoutes* relays = nullptr, Detours* detours = nullptr, const RoundOptions& options = {});

  /// See RelayRoutes::configure and Detours::set_members.
  void configure_relays(const ClusterMap& cluster_map, const std::set<ServerId>& neighbors);

  /// Precedes the creation of the other loops' endpoints. Without it, the server has one loop.
  void configure_loops(LoopLayout layout, LoopPoster post_to_loop);

  /// Passes the messages of `frame` to `handler`, or to their loops. Returns false if the frame is malformed.
  [[nodiscard]] bool receive(ServerId server, std::string_view frame, const Handler& handler);

  /// Sends the frames that are due, if a round is due.
  void flush();

  /// Each frame carries the number of certificates that this server knows to be revoked.
  void set_revocation_count(std::size_t count) { revocation_count_ = count; }

  /// Returns the number of messages sent to other servers.
  [[nodiscard]] std::uint64_t get_sent_message_count() const { return sent_message_count_; }

 private:
  friend class MeshEndpoint;

  struct FrameHeader {
    Incarnation incarnation{};
    std::uint64_t sequence = 0;
    std::uint64_t gap_count = 0;  ///< Gaps that the sender has seen in the frames from the receiver.
    std::uint32_t request_epoch = 0;
    Duration delay{};
    Duration read_delay{};
    Duration round_trip{};
    std::size_t revocation_count = 0;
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
  };

  enum class Path : std::uint8_t { direct, detour, relayed };

  std::string& prepare_outbox(ServerId server, Duration max_delay);
  void send_frame(ServerId server);
  bool accept_header(ServerId server, const FrameHeader& header);
  bool receive_frame(ServerId server, std::string_view frame, Path path, const Handler& handler);
  bool dispatch(Peer sender, Decoder& decoder, Path path, const Handler& handler);
  void end_round();
  void schedule_epoch_advance();

  void send_relay_message(ServerId server, const RelayMessage& message);
  /// Moves the outbox of `server` into that of a relay. Returns false if it must go directly.
  bool relay_frame(ServerId server);
  void prepare_relayed_frames();
  bool receive_relay_message(ServerId sender, Decoder& decoder, const Handler& handler);
  bool receive_relayed_frame(ServerId sender, const RelayedFrame& relayed, const Handler& handler);

  Transport& transport_;
  RelayRoutes* relays_;
  Detours* detours_;
  std::vector<PeerState> peers_;
  std::vector<ServerId> pending_servers_;  ///< Other servers whose outbox is not empty.
  Timer epoch_timer_;
  TimePoint epoch_timer_start_time_ = scheduler_.get_time();
  TimePoint stale_frame_end_time_ = TimePoint::min();
  std::uint64_t sent_message_count_ = 0;
  std::uint64_t charged_message_count_ = 0;  ///< `sent_message_count_` at the end of the last round.
  std::size_t known_peer_count_ = 0;         ///< The servers from which a frame has arrived.
  std::size_t revocation_count_ = 0;
  RoundOptions options_;
  RoundTripMeter round_trips_;
};

}  // namespace fieldlock
