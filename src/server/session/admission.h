#pragma once

#include <functional>
#include <map>

#include "server/mesh/server_context.h"
#include "server/session/fair_queue.h"
#include "server/session/unloaded_latency.h"

namespace fieldlock {

/// Keeps the queue of an overloaded server in the session servers, where it is served fairly. A server has a
/// window only while it reports a delay, so neither round trips nor waits for locks limit a healthy cluster.
/// Floods have a second window, which keeps the delay short for all other users. docs/design/overload.md
/// describes the rules.
class Admission {
 public:
  /// Starts a call that was queued, or refuses it. It may call release, and must not destroy `ticket`.
  using Handler = std::function<void(AdmissionTicket& ticket, bool is_admitted)>;

  Admission(ServerContext context, std::uint32_t max_window, Handler handler);

  /// Must precede each call. Gives a window, sized by `in_flight_weight`, to each server that needs one.
  void detect_overload(std::size_t in_flight_weight);
  /// Returns whether `ticket` needs a request.
  [[nodiscard]] bool is_limiting(const AdmissionTicket& ticket) const {
    return !windows_.empty() || ticket.is_flooding;
  }
  /// Reports that a mutation which arrived at `start_time` has succeeded.
  void record_commit(TimePoint start_time) {
    if (std::exchange(needs_latency_sample_, false))
      unloaded_latency_.record(context_.scheduler.get_time() - start_time, longest_delay_);
  }

  /// Returns true if the call may start now. Otherwise the handler gets `ticket` later.
  [[nodiscard]] bool request(AdmissionTicket& ticket, ServerId server);
  /// Must be called when a call ends, whether it was queued, admitted or neither.
  static void release(AdmissionTicket& ticket) {
    if (ticket.queue != nullptr) ticket.queue->remove(ticket);
  }
  /// Passes the queued calls that are overdue, or fit into their window, to the handler.
  void dispatch_queued_calls();

 private:
  struct WindowKey {
    ServerId server{};
    bool is_flood = false;
    auto operator<=>(const WindowKey&) const = default;
  };
  struct Policy {
    Duration target_delay{};
    double min_window = 0;
    double max_growth = 0;  ///< Per adjustment.
  };
  struct Window {
    double size = 0;
    std::size_t peak_weight = 0;  ///< Admitted at once since the latest adjustment.
    TimePoint last_limited_time;  ///< When the server last had a delay or a queue.
    std::size_t queued_adjustment_count = 0;
    TimePoint dispatch_time;  ///< Identifies the iteration of dispatched_weight.
    std::size_t dispatched_weight = 0;
    FairQueue queue;
  };

  [[nodiscard]] Duration get_delay(ServerId server) const;
  [[nodiscard]] double divide_among_servers(double total_window) const;
  [[nodiscard]] Policy get_policy(WindowKey key, const Window& window) const;
  Window& open_window(WindowKey key, double size);
  void admit_queued_calls(WindowKey key, Window& window);
  void adjust_window(Window& window, const Policy& policy, Duration delay) const;
  void schedule_adjustment();
  void adjust_windows();

  ServerContext context_;
  double max_window_;
  Handler handler_;
  std::map<WindowKey, Window> windows_;
  UnloadedLatency unloaded_latency_;
  bool needs_latency_sample_ = false;
  Duration longest_delay_{};  ///< Of any server, at the latest detection.
  /// The weight that has started since the latest adjustment.
  std::size_t flood_weight_ = 0;
  std::size_t other_weight_ = 0;
  TimePoint next_detection_time_;
  TimePoint iteration_time_;
  std::size_t call_count_in_iteration_ = 0;
  Timer adjustment_timer_;
  std::uint64_t& queued_call_count_;
};

}  // namespace fieldlock
