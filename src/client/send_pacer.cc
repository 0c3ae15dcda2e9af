#include "client/send_pacer.h"

#include <algorithm>
#include <cmath>

namespace fieldlock::client {
namespace {

/// The credit of an answer rises linearly between these values during credit_ramp_duration after a notice.
/// Below 1 it drains the server's admission queue, and above 1 it finds free capacity.
constexpr double min_credit_per_answer = 0.85;
constexpr double max_credit_per_answer = 1.125;
constexpr Duration credit_ramp_duration = 150ms;
/// One call is sent at this interval even if all others are refused or wait for a lock.
constexpr Duration credit_interval = 50ms;
constexpr double initial_credit = 16;
/// Several times the interval at which a server repeats its notice.
constexpr Duration pacing_duration = 1s;
/// After the overload, this share of the waiting calls is sent at each credit_interval.
constexpr double released_share = 0.125;
constexpr std::size_t min_backlog_call_count = 256;

}  // namespace

void SendPacer::record_overload(CallFlow flow, TimePoint now) {
  flows_.try_emplace(flow, initial_credit).first->second.last_notice_time = now;
}

void SendPacer::record_answer(CallFlow flow, TimePoint now) {
  const auto position = flows_.find(flow);
  if (position == flows_.end()) return;
  FlowState& state = position->second;
  const double ramp_share =
      std::chrono::duration<double>{now - state.last_notice_time} / credit_ramp_duration;
  state.credit += std::lerp(min_credit_per_answer, max_credit_per_answer, std::min(ramp_share, 1.0));
}

bool SendPacer::request(CallFlow flow, std::uint64_t call_id, TimePoint stale_time) {
  const auto position = flows_.find(flow);
  if (position == flows_.end()) return true;
  FlowState& state = position->second;
  if (state.credit >= 1 && state.stale_times.empty()) {
    state.credit -= 1;
    return true;
  }
  state.stale_times.emplace(call_id, stale_time);
  return false;
}

void SendPacer::cancel(CallFlow flow, std::uint64_t call_id) {
  if (const auto position = flows_.find(flow); position != flows_.end())
    position->second.stale_times.erase(call_id);
}

std::optional<std::uint64_t> SendPacer::take_next(TimePoint now) {
  std::erase_if(flows_, [&](const auto& element) {
    return element.second.stale_times.empty() && now - element.second.last_notice_time >= pacing_duration;
  });
  for (auto& [flow, state] : flows_) {
    if (now >= state.next_credit_time) {
      state.next_credit_time = now + credit_interval;
      const bool has_ended = now - state.last_notice_time >= pacing_duration;
      state.credit += 1 + (has_ended ? released_share * static_cast<double>(state.stale_times.size()) : 0);
    }
    if (state.stale_times.empty() || state.credit < 1) continue;
    state.credit -= 1;
    // In a queue that never drains, the oldest call would time out in flight, with an unknown outcome.
    const auto oldest = state.stale_times.begin();
    const auto next = now < oldest->second ? oldest : std::prev(state.stale_times.end());
    const std::uint64_t call_id = next->first;
    state.stale_times.erase(next);
    return call_id;
  }
  return std::nullopt;
}

bool SendPacer::has_backlog(CallFlow flow) const {
  const auto position = flows_.find(flow);
  return position != flows_.end() && position->second.stale_times.size() >= min_backlog_call_count;
}

bool SendPacer::has_any_backlog() const {
  return std::ranges::any_of(flows_, [this](const auto& element) { return has_backlog(element.first); });
}

void SendPacer::reset() {
  for (auto& [flow, state] : flows_) {
    state.credit = initial_credit;
    state.stale_times.clear();
  }
}

TimePoint SendPacer::get_wake_time() const {
  TimePoint time = TimePoint::max();
  for (const auto& [flow, state] : flows_) time = std::min(time, state.next_credit_time);
  return time;
}

}  // namespace fieldlock::client
