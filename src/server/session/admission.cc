#include "server/session/admission.h"

#include <algorithm>

namespace fieldlock {
namespace {

constexpr Duration adjustment_interval = 10ms;
constexpr Duration overload_delay = 10ms;
/// A flood lengthens each iteration by a large factor, so a reported delay would come too late for it.
constexpr std::size_t burst_call_count = 512;
/// A call that waits for a lease, a lock or a leader does not load its server, so it leaves the window.
constexpr Duration max_admitted_duration = 50ms;
/// A window is dropped after this long without a delay or a queue.
constexpr Duration recovery_duration = 500ms;
/// A server that stays silent for this much longer than its delay is down, not overloaded.
constexpr Duration report_lifetime = 200ms;
constexpr double min_window = 4;
/// Of a flood's window, in one iteration. Calls that end together would otherwise start together again, and
/// make long iterations with idle time between them.
constexpr double max_dispatched_share = 0.07;
/// Per adjustment. It is small because a report may be several adjustments old.
constexpr double max_reduction = 0.2;

/// A short delay costs throughput, which the backlog after a stall needs. journal/overload.md has figures.
constexpr Duration min_lasting_delay = 3ms;
/// The minimum windows of all session servers together. They keep a server busy whose delay has another
/// cause than calls.
constexpr double min_transient_total_window = 1024;
constexpr double min_lasting_total_window = 48;
/// Floods get at least one call for this many of other users, so heavy users cannot starve them.
constexpr std::size_t max_other_weight_per_flood_weight = 8;
/// The target delays, as multiples of the unloaded latency. A call waits for about seven iterations.
constexpr double flood_delay_per_latency = 0.7;
constexpr double lasting_delay_per_latency = 3;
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
  needs_latency_sample_ = windows_.empty();
  longest_delay_ = {};
  for (std::uint32_t index = 0; index < context_.cluster_map.server_count; ++index) {
    const WindowKey key{static_cast<ServerId>(index)};
    const Duration delay = get_delay(key.server);
    longest_delay_ = std::max(longest_delay_, delay);
    if ((delay >= overload_delay || is_burst) && !windows_.contains(key))
      open_window(key, static_cast<double>(in_flight_weight) / 2);
  }
}

Admission::Window& Admission::open_window(WindowKey key, double size) {
  context_.counters.record(key.is_flood ? "session.flooded_server" : "session.overloaded_server");
  Window& window = windows_[key];
  window.size = std::min(std::max(size, get_policy(key, window).min_window), max_window_);
  window.last_limited_time = context_.scheduler.get_time();
  if (!adjustment_timer_.is_pending()) schedule_adjustment();
  return window;
}

bool Admission::request(AdmissionTicket& ticket, ServerId server) {
  const WindowKey key{server, ticket.is_flooding};
  const auto position = windows_.find(key);
  if (!key.is_flood) other_weight_ += ticket.weight;
  if (position == windows_.end() && !key.is_flood) return true;
  Window& window = position != windows_.end() ? position->second : open_window(key, 0);
  const bool is_admitted =
      window.queue.add(ticket, static_cast<std::size_t>(window.size), context_.scheduler.get_time());
  window.peak_weight = std::max(window.peak_weight, window.queue.get_admitted_weight());
  if (!is_admitted) ++queued_call_count_;
  if (is_admitted && key.is_flood) flood_weight_ += ticket.weight;
  return is_admitted;
}

void Admission::dispatch_queued_calls() {
  const TimePoint now = context_.scheduler.get_time();
  for (auto& [key, window] : windows_) {
    while (AdmissionTicket* ticket = window.queue.find_overdue(now)) {
      release(*ticket);
      handler_(*ticket, false);
    }
    admit_queued_calls(key, window);
  }
}

void Admission::admit_queued_calls(WindowKey key, Window& window) {
  const TimePoint now = context_.scheduler.get_time();
  if (std::exchange(window.dispatch_time, now) != now) window.dispatched_weight = 0;
  while (!key.is_flood ||
         static_cast<double>(window.dispatched_weight) < window.size * max_dispatched_share) {
    AdmissionTicket* ticket = window.queue.admit_next(static_cast<std::size_t>(window.size), now);
    if (ticket == nullptr) break;
    window.dispatched_weight += ticket->weight;
    if (key.is_flood) flood_weight_ += ticket->weight;
    handler_(*ticket, true);
  }
  window.peak_weight = std::max(window.peak_weight, window.queue.get_admitted_weight());
}

/// A call loads this server too, so the longer of the two delays counts.
Duration Admission::get_delay(ServerId server) const {
  const MeshEndpoint& mesh = context_.mesh;
  const Duration delay = mesh.get_delay(server);
  const bool is_current =
      mesh.get_last_receive_time(server) > context_.scheduler.get_time() - report_lifetime - 2 * delay;
  return std::max(is_current ? delay : Duration{}, mesh.get_delay(mesh.get_self().server));
}

double Admission::divide_among_servers(double total_window) const {
  // Each session loop has its own windows.
  const auto loop_count = static_cast<double>(context_.mesh.get_layout().session_loops.size());
  return std::max(min_window, total_window / context_.cluster_map.server_count / loop_count);
}

Admission::Policy Admission::get_policy(WindowKey key, const Window& window) const {
  if (!key.is_flood && window.queued_adjustment_count < lasting_adjustment_count)
    return {overload_delay, divide_among_servers(min_transient_total_window), 0.5};
  const Duration latency = unloaded_latency_.get_median().value_or(overload_delay);
  const bool is_flood_target =
      key.is_flood && flood_weight_ * max_other_weight_per_flood_weight >= other_weight_;
  const Duration target_delay =
      is_flood_target ? std::chrono::duration_cast<Duration>(latency * flood_delay_per_latency)
                      : std::max(std::chrono::duration_cast<Duration>(latency * lasting_delay_per_latency),
                                 min_lasting_delay);
  return {std::min(target_delay, overload_delay), divide_among_servers(min_lasting_total_window), 0.1};
}

void Admission::adjust_window(Window& window, const Policy& policy, Duration delay) const {
  const double load = std::chrono::duration<double>{delay} / policy.target_delay;
  auto peak_weight = static_cast<double>(std::exchange(window.peak_weight, 0));
  // max_dispatched_share can keep calls queued although the window is not full.
  if (window.queue.has_queued_tickets()) peak_weight = std::max(peak_weight, window.size);
  if (load > 1) {
    // A window that is far above its use would take many reductions to have any effect.
    window.size = std::min(window.size, 2 * peak_weight) * (1 - (max_reduction * (1 - (1 / load))));
  } else if (window.size < 2 * peak_weight) {
    // The constant term makes the windows of all session servers converge to equal sizes.
    window.size += 1 + (window.size * policy.max_growth * (1 - load));
  }
  window.size = std::min(std::max(window.size, policy.min_window), max_window_);
}

void Admission::adjust_windows() {
  const TimePoint now = context_.scheduler.get_time();
  for (auto position = windows_.begin(); position != windows_.end();) {
    auto& [key, window] = *position;
    const Duration delay = get_delay(key.server);
    if (window.queue.has_queued_tickets()) ++window.queued_adjustment_count;
    adjust_window(window, get_policy(key, window), delay);
    if (delay >= overload_delay || window.queue.has_queued_tickets()) window.last_limited_time = now;
    const bool has_recovered = now - window.last_limited_time >= recovery_duration;
    window.queue.remove_admitted_before(has_recovered ? TimePoint::max() : now - max_admitted_duration);
    position = has_recovered ? windows_.erase(position) : std::next(position);
  }
  flood_weight_ = other_weight_ = 0;
  // The flush that follows dispatches the queued calls.
  if (!windows_.empty()) schedule_adjustment();
}

void Admission::schedule_adjustment() {
  adjustment_timer_ = {context_.scheduler, adjustment_interval, [this] { adjust_windows(); }};
}

}  // namespace fieldlock
