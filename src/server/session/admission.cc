#include "server/session/admission.h"

#include <algorithm>

namespace fieldlock {
namespace {

constexpr Duration adjustment_interval = 10ms;
/// It opens a window, which then holds the delay at this value.
constexpr Duration target_delay = 10ms;
/// A reported delay would come too late for so many calls in one iteration.
constexpr std::size_t burst_call_count = 512;
/// A call that waits for a lease, a lock or a leader does not load its server, so it leaves the window.
constexpr Duration max_admitted_duration = 50ms;
/// A window is dropped after this long without a delay or a queue.
constexpr Duration recovery_duration = 500ms;
/// A server that stays silent for this much longer than its delay is down, not overloaded.
constexpr Duration report_lifetime = 200ms;
constexpr double min_window = 4;
/// Per adjustment. It is small because a report may be several adjustments old.
constexpr double max_reduction = 0.2;
constexpr double max_transient_growth = 0.5;
constexpr double max_lasting_growth = 0.1;
/// Per adjustment, of the windows of all session servers together.
constexpr double total_increment = 24;

/// The minimum windows of all session servers together. They keep a server busy whose delay has another
/// cause than calls.
constexpr double min_transient_total_window = 1024;
constexpr double min_lasting_total_window = 48;
/// An overload is lasting once calls have been queued at this many adjustments.
constexpr std::size_t lasting_adjustment_count = 50;

}  // namespace

Admission::Admission(ServerContext context, std::uint32_t max_window, Handler handler)
    : context_(context),
      max_window_(max_window),
      handler_(std::move(handler)),
      queued_call_count_(context.counters.get("session.queued_calls")) {}

void Admission::detect_overload(std::size_t in_flight_weight) {
  const TimePoint now = context_.scheduler.get_time();
  call_count_in_iteration_ = now == std::exchange(iteration_time_, now) ? call_count_in_iteration_ + 1 : 1;
  const bool is_burst = call_count_in_iteration_ == burst_call_count;
  if (now < next_detection_time_ && !is_burst) return;
  next_detection_time_ = now + adjustment_interval;
  for (std::uint32_t index = 0; index < context_.cluster_map.server_count; ++index) {
    for (const bool is_read : {false, true}) {
      const WindowKey key{static_cast<ServerId>(index), is_read};
      if ((get_delay(key) >= target_delay || is_burst) && !windows_.contains(key))
        open_window(key, static_cast<double>(in_flight_weight) / 2);
    }
  }
}

void Admission::open_window(WindowKey key, double size) {
  context_.counters.record("session.overloaded_server");
  Window& window = windows_[key];
  window.size = clamp_size(window, size);
  window.last_limited_time = context_.scheduler.get_time();
  if (!adjustment_timer_.is_pending()) schedule_adjustment();
}

bool Admission::request(AdmissionTicket& ticket, WindowKey key) {
  const auto position = windows_.find(key);
  if (position == windows_.end()) return true;
  Window& window = position->second;
  const bool is_admitted =
      window.queue.add(ticket, static_cast<std::size_t>(window.size), context_.scheduler.get_time());
  window.peak_weight = std::max(window.peak_weight, window.queue.get_admitted_weight());
  if (!is_admitted) ++queued_call_count_;
  return is_admitted;
}

void Admission::dispatch_queued_calls() {
  const TimePoint now = context_.scheduler.get_time();
  for (auto& [key, window] : windows_) {
    while (AdmissionTicket* ticket = window.queue.find_overdue(now)) {
      release(*ticket);
      handler_(*ticket, false);
    }
    while (AdmissionTicket* ticket = window.queue.admit_next(static_cast<std::size_t>(window.size), now))
      handler_(*ticket, true);
    window.peak_weight = std::max(window.peak_weight, window.queue.get_admitted_weight());
  }
}

Duration Admission::get_reported_delay(WindowKey key) const {
  return key.is_read ? context_.mesh.get_read_delay(key.server) : context_.mesh.get_delay(key.server);
}

/// A call loads this server too, so the longer of the two delays counts.
Duration Admission::get_delay(WindowKey key) const {
  const Duration delay = get_reported_delay(key);
  const bool is_current = context_.mesh.get_last_receive_time(key.server) >
                          context_.scheduler.get_time() - report_lifetime - 2 * delay;
  return std::max(is_current ? delay : Duration{}, get_own_delay(key));
}

double Admission::divide_among_windows(double total_size) const {
  // Each session loop has its own windows.
  const auto loop_count = static_cast<double>(context_.mesh.get_layout().session_loops.size());
  return total_size / context_.cluster_map.server_count / loop_count;
}

double Admission::clamp_size(const Window& window, double size) const {
  const double min_total_size = window.queued_adjustment_count < lasting_adjustment_count
                                    ? min_transient_total_window
                                    : min_lasting_total_window;
  return std::min(std::max({size, min_window, divide_among_windows(min_total_size)}), max_window_);
}

void Admission::adjust_window(Window& window, Duration delay, bool is_own_delay) const {
  const double load = std::chrono::duration<double>{delay} / target_delay;
  const auto peak_weight = static_cast<double>(std::exchange(window.peak_weight, 0));
  if (load > 1) {
    // A window that is far above its use would take many reductions to have any effect.
    window.size = std::min(window.size, 2 * peak_weight) * (1 - (max_reduction * (1 - (1 / load))));
  } else if (window.size < 2 * peak_weight) {
    const double max_growth =
        window.queued_adjustment_count < lasting_adjustment_count ? max_transient_growth : max_lasting_growth;
    // The windows of all session servers converge to the ratio of their increments. Session work thus shifts
    // away from the server whose delay limits them all.
    const double increment = is_own_delay ? 1 : std::max(1.0, divide_among_windows(total_increment));
    window.size += increment + (window.size * max_growth * (1 - load));
  }
  window.size = clamp_size(window, window.size);
}

void Admission::adjust_windows() {
  const TimePoint now = context_.scheduler.get_time();
  for (auto position = windows_.begin(); position != windows_.end();) {
    auto& [key, window] = *position;
    const Duration delay = get_delay(key);
    if (window.queue.has_queued_tickets()) ++window.queued_adjustment_count;
    adjust_window(window, delay, get_own_delay(key) >= delay);
    if (delay >= target_delay || window.queue.has_queued_tickets()) window.last_limited_time = now;
    const bool has_recovered = now - window.last_limited_time >= recovery_duration;
    window.queue.remove_admitted_before(has_recovered ? TimePoint::max() : now - max_admitted_duration);
    position = has_recovered ? windows_.erase(position) : std::next(position);
  }
  // The flush that follows dispatches the queued calls.
  if (!windows_.empty()) schedule_adjustment();
}

void Admission::schedule_adjustment() {
  adjustment_timer_ = {context_.scheduler, adjustment_interval, [this] { adjust_windows(); }};
}

}  // namespace fieldlock
