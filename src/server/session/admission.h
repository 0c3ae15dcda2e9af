#pragma once

#include <functional>
#include <map>

#include "server/mesh/server_context.h"
#include "server/session/fair_queue.h"

namespace fieldlock {

/// Keeps the queue of an overloaded server in the session servers, where it is served fairly. A server has a
/// window only while it reports a delay, so neither round trips nor waits for locks limit a healthy cluster.
/// docs/design/overload.md describes the rules.
class Admission {
 public:
  /// Starts a call that was queued, or refuses it. It may call release, and must not destroy `ticket`.
  using Handler = std::function<void(AdmissionTicket& ticket, bool is_admitted)>;

  /// A server has one window for reads, and one for all other calls.
  struct WindowKey {
    ServerId server{};
    bool is_read = false;
    auto operator<=>(const WindowKey&) const = default;
  };

  Admission(ServerContext context, std::uint32_t max_window, Handler handler);

  /// Must precede each call. Gives a window, sized by `in_flight_weight`, to each server that needs one.
  void detect_overload(std::size_t in_flight_weight);
  /// Returns whether a call needs a request.
  [[nodiscard]] bool is_limiting() const { return !windows_.empty(); }

  /// Returns true if the call may start now. Otherwise the handler gets `ticket` later.
  [[nodiscard]] bool request(AdmissionTicket& ticket, WindowKey key);
  /// Must be called when a call ends, whether it was queued, admitted or neither.
  static void release(AdmissionTicket& ticket) {
    if (ticket.queue != nullptr) ticket.queue->remove(ticket);
  }
  /// Passes the queued calls that are overdue, or fit into their window, to the handler.
  void dispatch_queued_calls();

 private:
  struct Window {
    double size = 0;
    std::size_t peak_weight = 0;  ///< Admitted at once since the latest adjustment.
    TimePoint last_limited_time;  ///< When the server last had a delay or a queue.
    std::size_t queued_adjustment_count = 0;
    FairQueue queue;
  };

  [[nodiscard]] Duration get_reported_delay(WindowKey key) const;
  [[nodiscard]] Duration get_own_delay(WindowKey key) const {
    return get_reported_delay({context_.mesh.get_self().server, key.is_read});
  }
  /// Returns one window's share of `total_size`.
  [[nodiscard]] double divide_among_windows(double total_size) const;
  [[nodiscard]] Duration get_delay(WindowKey key) const;
  [[nodiscard]] double clamp_size(const Window& window, double size) const;
  void open_window(WindowKey key, double size);
  void adjust_window(Window& window, Duration delay, bool is_own_delay) const;
  void schedule_adjustment();
  void adjust_windows();

  ServerContext context_;
  double max_window_;
  Handler handler_;
  std::map<WindowKey, Window> windows_;
  TimePoint next_detection_time_;
  TimePoint iteration_time_;
  std::size_t call_count_in_iteration_ = 0;
  Timer adjustment_timer_;
  std::uint64_t& queued_call_count_;
};

}  // namespace fieldlock
