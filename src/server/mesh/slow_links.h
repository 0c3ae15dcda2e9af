#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "common/base/counters.h"
#include "common/base/scheduler.h"
#include "server/mesh/detour_frame.h"

namespace fieldlock {

/// Finds the links that work, but are much slower than a path through one relay. TCP turns the loss of
/// packets into delay. A long round trip alone proves nothing, because either end may be slow. So it starts
/// a trial, in which pairs of probes leave at the same time on the link and through a relay.
class SlowLinks {
 public:
  using ProbeSender = std::function<void(const DetourFrame& probe)>;
  /// Returns a random relay, or nothing if the link to `server` needs no trial.
  using RelaySelector = std::function<std::optional<ServerId>(ServerId server)>;

  /// A shorter round trip starts no trial.
  static constexpr Duration slow_round_trip = 20ms;

  SlowLinks(Scheduler& scheduler, Counters& counters, ServerId self, ProbeSender send_probe,
            RelaySelector select_relay)
      : scheduler_(scheduler),
        counters_(counters),
        self_(self),
        send_probe_(std::move(send_probe)),
        select_relay_(std::move(select_relay)) {}

  /// A frame of `server` has taken slow_round_trip, or has avoided the link.
  void record_slow_frame(ServerId server);
  /// Counts a frame to or from `server`.
  void record_bytes(ServerId server, std::size_t byte_count) {
    if (const auto trial = trials_.find(server); trial != trials_.end())
      trial->second.byte_count += byte_count;
  }
  /// The probe that left on `path` at `send_time` was answered.
  void handle_answer(const ServerPath& path, TimePoint send_time);

  /// Returns null unless the link to `server` is avoided.
  [[nodiscard]] const ServerPath* find_detour(ServerId server) const;
  [[nodiscard]] std::vector<ServerId> list_detoured_servers() const;

 private:
  struct RoundTrips {
    Duration sum{};
    std::int64_t count = 0;

    /// Returns a long time if no probe was answered.
    [[nodiscard]] Duration get_mean() const { return count == 0 ? 1h : sum / count; }
  };

  /// It continues while its detour is in use.
  struct Trial {
    ServerPath detour;
    bool is_detour_used = false;
    std::uint32_t probe_count = 0;
    std::uint32_t unanswered_count = 0;  ///< Probes on the detour since its last answer.
    std::uint32_t streak = 0;            ///< Consecutive rounds in favor of the route that is not in use.
    // Of the current round:
    RoundTrips link_round_trips;
    RoundTrips detour_round_trips;
    std::size_t byte_count = 0;
    Timer timer;
  };

  struct LinkHistory {
    TimePoint slow_frame_time = TimePoint::min();
    std::uint32_t slow_frame_count = 0;
    TimePoint trial_end_time = TimePoint::min();
    std::uint32_t futile_trial_count = 0;  ///< Consecutive ones.
    std::uint32_t detour_count = 0;
  };

  void send_probes(ServerId server);
  /// Returns whether the trial continues.
  bool finish_round(ServerId server, Trial& trial);
  void end_trial(ServerId server);

  Scheduler& scheduler_;
  Counters& counters_;
  ServerId self_;
  ProbeSender send_probe_;
  RelaySelector select_relay_;
  std::map<ServerId, Trial> trials_;
  std::map<ServerId, LinkHistory> histories_;
};

}  // namespace fieldlock
