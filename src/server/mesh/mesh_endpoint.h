#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/codec.h"
#include "common/base/scheduler.h"
#include "common/protocol/degradation.h"
#include "common/protocol/version.h"
#include "server/mesh/endpoint.h"
#include "server/mesh/round_clock.h"

namespace fieldlock {

class Mesh;

/// Selects a message's type and receiver.
enum class Channel : std::uint8_t {
  replication,    ///< ReplicationMessage, between peer loops only
  shard_request,  ///< ShardRequest, to the loop of its shard
  shard_reply,    ///< ShardReply
  holder,         ///< HolderMessage
  issuer,         ///< IssuerMessage, to the loop of its shard
  inspection,     ///< InspectionMessage
  relay,          ///< RelayMessage, which the mesh handles itself
  last = relay,
};

/// The first byte of a message: its channel, and its version modulo 16.
class MessageTag {
 public:
  MessageTag() = default;
  explicit MessageTag(char byte) : bits_(static_cast<std::uint8_t>(byte)) {}
  MessageTag(Channel channel, std::uint32_t version)
      : bits_(static_cast<std::uint8_t>(std::to_underlying(channel) +
                                        (field_modulus * (version - first_negotiated_version)))) {}

  [[nodiscard]] char get_byte() const { return static_cast<char>(bits_); }
  [[nodiscard]] Channel get_channel() const { return static_cast<Channel>(bits_ % field_modulus); }
  [[nodiscard]] std::uint32_t get_version() const {
    return protocol_version -
           ((protocol_version - first_negotiated_version - (bits_ / field_modulus)) % field_modulus);
  }
  [[nodiscard]] bool is_valid() const {
    return get_channel() <= Channel::last &&
           get_version() - previous_protocol_version <= protocol_version - previous_protocol_version;
  }

 private:
  static constexpr std::uint32_t field_modulus = 16;
  std::uint8_t bits_;
};

/// Whether a message justifies a frame by itself.
enum class Urgency : std::uint8_t {
  immediate,
  deferred,  ///< Leaves with the next frame to that server, or after MeshEndpoint::max_deferral.
};

/// Runs an action on a loop of this server, and then that loop's flush. It must be thread-safe, keep the
/// order of each caller's actions, and read the loop's clock after taking the action.
using LoopPoster = std::function<void(LoopId loop, Action action)>;

/// Sends and receives the messages of one event loop. Between two endpoints, messages can be lost but never
/// duplicated or reordered; within a server none is lost. Messages to other servers pass through the Mesh,
/// which is the endpoint of the peer loop, so that all loops share its frames.
class MeshEndpoint {
 public:
  static constexpr Duration max_deferral = 10ms;

  /// Reads one message from `decoder` and handles it. Returns false if it is malformed.
  using Handler = std::function<bool(Peer sender, Channel channel, Decoder& decoder)>;

  /// Creates the endpoint of `loop`, which is not the peer loop, after Mesh::configure_loops.
  MeshEndpoint(Scheduler& scheduler, Mesh& mesh, LoopId loop);
  MeshEndpoint(const MeshEndpoint&) = delete;
  MeshEndpoint& operator=(const MeshEndpoint&) = delete;
  MeshEndpoint(MeshEndpoint&&) = delete;
  MeshEndpoint& operator=(MeshEndpoint&&) = delete;
  ~MeshEndpoint() = default;

  template <class Message>
  void send(Endpoint destination, Channel channel, const Message& message,
            Urgency urgency = Urgency::immediate) {
    send_within(urgency == Urgency::deferred ? max_deferral : Duration{}, destination, channel, message);
  }

  /// The message leaves with the next frame to `destination.server`, or after `max_delay`.
  template <class Message>
  void send_within(Duration max_delay, Endpoint destination, Channel channel, const Message& message) {
    std::uint16_t address = std::to_underlying(destination.loop);
    if constexpr (requires { message.shard; }) {
      if (channel == Channel::shard_request || channel == Channel::issuer)
        address = first_shard_address + std::to_underlying(message.shard);
    }
    const std::uint32_t version = shared_->send_version.load(std::memory_order_relaxed);
    std::string& buffer = begin_message(destination.server, address, {channel, version}, max_delay);
    const std::size_t body_offset = buffer.size();
    append_encoded(buffer, message, version);
    if (has_envelope(channel) || destination.server == self_.server) end_message(buffer, body_offset);
  }

  /// Runs `action` on `loop`, in order with the messages to that loop, and never inside this call. If the
  /// server stops first, `action` is destroyed without running, possibly after the Node.
  void post(LoopId loop, Action action);

  /// Handles the messages and actions that have arrived from loops of this server, this one included. Returns
  /// false if there were none.
  bool deliver_local(const Handler& handler);
  /// Passes one batch to each other loop that has pending messages or actions.
  void flush_to_loops();
  /// Returns whether this loop may propose entries now, and the peer loop send frames to servers.
  [[nodiscard]] bool is_round_due() const { return round_clock_.is_round_due(); }
  /// Returns the time between the frames of a loaded link.
  [[nodiscard]] Duration get_round_interval() const { return shared_->round_interval.load(); }

  [[nodiscard]] Peer get_self() const { return self_; }
  [[nodiscard]] const LoopLayout& get_layout() const { return shared_->layout; }
  /// Returns the endpoint of `loop`, for use in an action that runs on `loop`.
  [[nodiscard]] MeshEndpoint& get_sibling(LoopId loop) const {
    return *shared_->endpoints.at(std::to_underlying(loop));
  }
  /// Only the peer loop may call it.
  [[nodiscard]] Mesh& get_mesh();

  /// Returns when a frame from `server` last arrived; TimePoint::min() if none has.
  [[nodiscard]] TimePoint get_last_receive_time(ServerId server) const;
  /// Returns whether the latest frame from `peer.server` came from another incarnation than `peer`.
  [[nodiscard]] bool is_superseded(Peer peer) const;
  /// Returns a number that changes whenever messages to or from `server` may have been lost, as far as this
  /// server has noticed. Loss is noticed with the next frame that arrives from `server`.
  [[nodiscard]] std::uint64_t get_loss_generation(ServerId server) const {
    return get_link(server).loss_generation.load();
  }
  /// Returns how much longer than over direct links a reply may take, because of relays and rounds.
  [[nodiscard]] Duration get_reply_allowance() const { return shared_->reply_allowance.load(); }
  /// Returns how long input waits for the loops of `server` that a call of this loop may pass, according to
  /// that server's latest frame.
  [[nodiscard]] Duration get_delay(ServerId server) const {
    return std::max(get_link(server).delay.load(), server == self_.server ? get_loop_delay() : Duration{});
  }
  /// Like get_delay, but without the queues of mutations, which reads overtake.
  [[nodiscard]] Duration get_read_delay(ServerId server) const {
    return std::max(get_link(server).read_delay.load(),
                    server == self_.server ? loop_read_delay_.load() : Duration{});
  }
  /// Returns how long input waits for this loop. Any loop may call it.
  [[nodiscard]] Duration get_loop_delay() const { return loop_delay_.load(); }
  /// On the peer loop, it also updates the delays that this server reports.
  void set_loop_delays(Duration delay, Duration read_delay);
  /// Returns the median round trip of the links of `server`, according to its latest frame.
  [[nodiscard]] Duration get_round_trip(ServerId server) const { return get_link(server).round_trip.load(); }
  void set_own_round_trip(Duration round_trip) { get_link(self_.server).round_trip.store(round_trip); }
  void set_own_delays(Duration delay, Duration read_delay) {
    get_link(self_.server).delay.store(delay);
    get_link(self_.server).read_delay.store(read_delay);
  }

  /// Returns what `server` last reported. Only the servers that exchange a ServerStatus with this one do.
  [[nodiscard]] Degradation get_degradation(ServerId server) const {
    return get_link(server).degradation.load();
  }
  void set_degradation(ServerId server, Degradation degradation) {
    get_link(server).degradation.store(degradation);
  }

  /// Returns whether this server hears its peers, but too few of them hear it.
  [[nodiscard]] bool is_mute() const { return shared_->is_mute.load(); }
  void set_mute(bool is_mute) { shared_->is_mute.store(is_mute); }

  /// Applies ClusterVersions::server_version. Only the peer loop may call it.
  void raise_send_version(std::uint32_t version) {
    if (version > shared_->send_version.load(std::memory_order_relaxed)) shared_->send_version = version;
  }
  /// Returns the most revoked certificates that the sender of any frame knew of. Revocations are permanent.
  [[nodiscard]] std::size_t get_peer_revocation_count() const { return shared_->peer_revocation_count; }

  /// A coarse logical clock: the highest value that any server has reached, or 0 before this server knows
  /// one. It advances about once a second while some shard can store it.
  [[nodiscard]] std::uint32_t get_request_epoch() const { return shared_->request_epoch; }
  /// Returns the epoch for new mutations, or 0 if it may be far behind the cluster's.
  [[nodiscard]] std::uint32_t get_recent_request_epoch() const;
  void raise_request_epoch(std::uint32_t epoch);
  /// Reports that a shard led by this server has a quorum and has stored a recent epoch, so that it may
  /// advance.
  void confirm_request_epoch() { shared_->epoch_confirmation_time.store(scheduler_.get_time()); }

 private:
  friend class Mesh;

  static constexpr Duration max_recent_epoch_age = 30s;

  /// A value that one loop writes and all loops read. A loop that handles a message reads a value at
  /// least as new as that message's frame.
  template <class Value>
  class Published {
   public:
    explicit Published(Value value = {}) : value_(value) {}
    [[nodiscard]] Value load() const { return value_.load(std::memory_order_relaxed); }
    void store(Value value) {
      // An unchanged value stays in the readers' caches.
      if (load() != value) value_.store(value, std::memory_order_relaxed);
    }

   private:
    std::atomic<Value> value_;
  };

  struct LinkSummary {
    Published<TimePoint> last_receive_time{TimePoint::min()};
    Published<Incarnation> incarnation{};  ///< Of the latest frame; zero before the first.
    Published<std::uint64_t> loss_generation{};
    Published<Duration> delay{};
    Published<Duration> read_delay{};
    Published<Duration> round_trip{};
    Published<Degradation> degradation{};
  };

  /// What the endpoints of one server share. Only the atomic members change while loops run.
  struct SharedState {
    explicit SharedState(std::uint32_t server_count) : links(server_count) {}
    LoopLayout layout;
    LoopPoster post_to_loop;
    std::vector<MeshEndpoint*> endpoints;  ///< By LoopId.
    std::vector<LinkSummary> links;        ///< By ServerId.
    Published<Duration> reply_allowance{};
    Published<Duration> round_interval{};
    Published<bool> is_mute{};
    std::atomic<std::size_t> peer_revocation_count = 0;
    std::atomic<std::uint32_t> request_epoch = 0;
    std::atomic<std::uint32_t> send_version = previous_protocol_version;
    Published<TimePoint> epoch_confirmation_time{TimePoint::min()};  ///< Any loop may write it.
    Published<TimePoint> epoch_adoption_time{TimePoint::min()};  ///< Of the latest frame with a higher epoch.
  };

  /// What one loop passes to another in one flush.
  struct Batch {
    std::string records;
    std::vector<Action> actions;  ///< One for each record of an action.
  };

  /// An address below this is a LoopId.
  static constexpr std::uint16_t first_shard_address = 256;

  /// In a frame, an envelope names the loops and the size of a message, so that the peer loop need not decode
  /// it.
  static constexpr bool has_envelope(Channel channel) {
    return channel != Channel::replication && channel != Channel::relay;
  }

  /// Creates the endpoint of the peer loop.
  MeshEndpoint(Scheduler& scheduler, Peer self, std::uint32_t server_count);

  [[nodiscard]] LinkSummary& get_link(ServerId server) const {
    return shared_->links.at(std::to_underlying(server));
  }
  [[nodiscard]] LoopId resolve_address(std::uint16_t address) const;
  std::string& begin_message(ServerId server, std::uint16_t address, MessageTag tag, Duration max_delay);
  void end_message(std::string& buffer, std::size_t body_offset);
  /// Reads the envelope and the body of a message in a frame, and handles it or passes it to its loop.
  /// Returns false if it is malformed.
  bool route_message(Peer sender, MessageTag tag, Decoder& decoder, const Handler& handler);
  /// Returns the server's delay, given the member that has the delay of each loop.
  [[nodiscard]] Duration combine_loop_delays(Published<Duration> MeshEndpoint::* loop_delay) const;
  void deliver_batch(Batch& batch, const Handler& handler);

  Scheduler& scheduler_;
  RoundClock round_clock_{scheduler_};
  Peer self_;
  std::shared_ptr<SharedState> shared_;
  std::vector<Batch> outgoing_batches_;  ///< By LoopId.
  std::vector<Batch> incoming_batches_;
  Published<Duration> loop_delay_{};
  Published<Duration> loop_read_delay_{};
  Batch delivered_batch_;  ///< Keeps its buffer for the next batch from this loop to itself.
};

}  // namespace fieldlock
