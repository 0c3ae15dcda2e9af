#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <random>
#include <string_view>
#include <vector>

#include "common/base/counters.h"
#include "common/base/scheduler.h"
#include "server/mesh/detour_frame.h"
#include "server/mesh/slow_links.h"

namespace fieldlock {

class Transport;

struct DetourOptions {
  /// A link is probed if this server keeps sending to a peer for this long and receives nothing from it.
  Duration silence_timeout = 300ms;
  /// Also the timeout of a probe.
  Duration probe_interval = 200ms;
};

/// Detects failed and slow links to other servers, and sends their frames on a detour: a path through other
/// servers. Like a link, a detour may lose, duplicate and reorder frames, so the mesh's sequence numbers
/// cover both. A link that fails in one direction is avoided in both. docs/design/link-failures.md describes
/// the protocol.
class Detours {
 public:
  /// Returns false if `frame` is malformed.
  using FrameHandler = std::function<bool(ServerId origin, std::string_view frame)>;

  Detours(Scheduler& scheduler, Transport& transport, Counters& counters, ServerId self,
          const DetourOptions& options);

  /// Sets the servers that may be relays, in ascending order.
  void set_members(std::vector<ServerId> members) { members_ = std::move(members); }

  /// The mesh has begun a frame to `server`, on any route.
  void record_sent_frame(ServerId server);
  /// The mesh has received a frame of `server`. `is_direct`: through no other server.
  void record_received_frame(ServerId server, bool is_direct);

  [[nodiscard]] SlowLinks& get_slow_links() { return slow_links_; }

  /// Sends `frame` on the detour to `server` if there is one, and otherwise on the link.
  void send_frame(ServerId server, std::string_view frame);
  [[nodiscard]] static bool is_detour_frame(std::string_view frame);
  /// Handles an encoded DetourFrame. Returns false if it is malformed.
  [[nodiscard]] bool receive_frame(ServerId sender, std::string_view bytes, const FrameHandler& handler);

  /// Returns the servers that answer on a detour but not on their link, which excludes those that are down.
  [[nodiscard]] std::vector<ServerId> list_detoured_servers() const;

 private:
  struct Activity {
    std::uint64_t unanswered_frame_count = 0;
    TimePoint silence_start;  ///< When the second of those frames was sent.
    TimePoint direct_receive_time = TimePoint::min();
  };

  /// A link under probing. Ticks are counted, so that a pause of this server is not a timeout.
  struct SuspectLink {
    ServerPath detour;        ///< Empty if none is known.
    ServerPath reverse_path;  ///< Of the peer's latest frame through relays, until it is tried as the detour.
    std::uint32_t detour_age_ticks = 0;
    std::uint32_t detour_silence_ticks = 0;
    std::uint32_t idle_ticks = 0;      ///< Since the last frame to the peer.
    std::uint32_t recovery_ticks = 0;  ///< Consecutive ticks with an answer on the link.
    bool has_direct_answer = false;    ///< Since the last tick.
    bool is_detour_answered = false;
    bool is_failed = false;          ///< The peer has kept answering on a detour only.
    std::uint32_t search_ticks = 0;  ///< Consecutive ticks without an answered detour.
    Timer tick_timer;
  };

  void suspect_link(ServerId server);
  void probe_link(ServerId server, SuspectLink& link);
  void run_tick(ServerId server);
  void adopt_detour(SuspectLink& link, ServerPath path, bool is_answered);
  void handle_answer(ServerPath path);

  void start_search(ServerId destination, std::uint32_t attempt_index);
  void extend_search(const DetourFrame& search);
  /// Returns a random member outside `excluded` whose link is not suspect.
  std::optional<ServerId> select_relay(const std::vector<ServerId>& excluded, bool must_be_active);
  /// Returns whether the link to `server` is not suspect and has recently delivered a frame.
  [[nodiscard]] bool is_link_active(ServerId server) const;
  [[nodiscard]] const ServerPath* find_detour(ServerId server) const;
  /// Sends `frame` to the successor of this server in its path.
  void forward_frame(const DetourFrame& frame);

  Scheduler& scheduler_;
  Transport& transport_;
  Counters& counters_;
  ServerId self_;
  DetourOptions options_;
  std::mt19937_64 random_;
  std::vector<ServerId> members_;
  std::vector<Activity> activities_;  ///< By server.
  std::map<ServerId, SuspectLink> suspect_links_;
  SlowLinks slow_links_;
  std::uint64_t& detoured_frame_count_ = counters_.get("mesh.detoured_frames");
};

}  // namespace fieldlock
