#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <set>
#include <vector>

#include "common/base/counters.h"
#include "common/base/scheduler.h"
#include "common/protocol/cluster_map.h"
#include "server/mesh/relay_messages.h"

namespace fieldlock {

/// Only tests change these, so that small clusters with little load use relays.
struct RelayOptions {
  std::uint32_t min_server_count = max_small_cluster_server_count + 1;
  /// To servers that are not neighbors. Below this rate frames are cheap, and a hop is not worth its latency.
  std::uint32_t min_messages_per_second = 1000;
  bool exempts_neighbors = true;
};

/// Decides whether a frame goes directly or through a relay.
/// Without relays, a server's messages would spread over all other servers, and few would share a frame.
/// docs/design/scale.md describes the rules. This class sends nothing itself.
class RelayRoutes {
 public:
  RelayRoutes(Scheduler& scheduler, Counters& counters, ServerId self, const RelayOptions& options);

  /// Called for each version of the membership. Frames to `neighbors` carry replication, and go directly.
  void configure(const ClusterMap& cluster_map, const std::set<ServerId>& neighbors);

  void record_message(ServerId server) {
    if (is_enabled_ && !get_peer(server).is_neighbor) ++window_message_count_;
  }
  /// Returns whether this server sends enough messages to use relays and rounds.
  [[nodiscard]] bool is_relaying() const { return is_relaying_; }
  /// Must be called before the routes of a flush are selected.
  void update_load();

  /// Returns the relay for the next frame to `destination`, or nothing if it goes directly.
  [[nodiscard]] std::optional<ServerId> select_relay(ServerId destination);
  /// This server has forwarded a frame of another server to `destination`.
  void record_forwarded_frame(ServerId destination);

  /// Returns a server that must get a LinkProbe with the current time, if there is one.
  [[nodiscard]] std::optional<ServerId> take_due_probe();
  [[nodiscard]] LinkStatus answer_probe(const LinkProbe& probe);
  void handle_status(ServerId sender, LinkStatus status);

 private:
  struct PeerState {
    bool is_neighbor = false;
    absl::InlinedVector<ServerId, 2> relays;  ///< For frames to this peer, in order of preference.
    TimePoint last_probe_time = TimePoint::min();
    TimePoint answered_probe_time = TimePoint::min();
    std::optional<TimePoint> unanswered_since;
    std::vector<ServerId> silent_servers;  ///< From its latest LinkStatus.
  };

  PeerState& get_peer(ServerId server) { return peers_[std::to_underlying(server)]; }
  void request_probe(ServerId server);
  [[nodiscard]] bool can_relay(ServerId relay, ServerId destination);

  Scheduler& scheduler_;
  Counters& counters_;
  ServerId self_;
  RelayOptions options_;
  bool is_enabled_ = false;
  Duration link_timeout_{};
  std::vector<PeerState> peers_{max_server_count};
  std::set<ServerId> probed_servers_;  ///< Since the last change of membership.
  std::vector<ServerId> due_probes_;
  bool is_relaying_ = false;
  TimePoint window_start_;
  std::uint64_t window_message_count_ = 0;
  std::uint64_t& relayed_frame_count_ = counters_.get("mesh.relayed_frames");
  std::uint64_t& forwarded_frame_count_ = counters_.get("mesh.forwarded_frames");
  std::uint64_t& fallback_frame_count_ = counters_.get("mesh.frames_without_relay");
};

}  // namespace fieldlock
