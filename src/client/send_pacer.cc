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

}  // namespace

void SendPacer::record_overload(std::uint32_t uid, TimePoint now) {
  users_.try_emplace(uid, initial_credit).first->second.last_notice_time = now;
}

void SendPacer::record_answer(std::uint32_t uid, TimePoint now) {
  const auto position = users_.find(uid);
  if (position == users_.end()) return;
  User& user = position->second;
  const double ramp_share = std::chrono::duration<double>{now - user.last_notice_time} / credit_ramp_duration;
  user.credit += std::lerp(min_credit_per_answer, max_credit_per_answer, std::min(ramp_share, 1.0));
}

bool SendPacer::request(std::uint32_t uid, std::uint64_t call_id, TimePoint stale_time) {
  const auto position = users_.find(uid);
  if (position == users_.end()) return true;
  User& user = position->second;
  if (user.credit >= 1 && user.stale_times.empty()) {
    user.credit -= 1;
    return true;
  }
  user.stale_times.emplace(call_id, stale_time);
  return false;
}

void SendPacer::cancel(std::uint32_t uid, std::uint64_t call_id) {
  if (const auto user = users_.find(uid); user != users_.end()) user->second.stale_times.erase(call_id);
}

std::optional<std::uint64_t> SendPacer::take_next(TimePoint now) {
  std::erase_if(users_, [&](const auto& element) {
    return element.second.stale_times.empty() && now - element.second.last_notice_time >= pacing_duration;
  });
  for (auto& [uid, user] : users_) {
    if (now >= user.next_credit_time) {
      user.next_credit_time = now + credit_interval;
      const bool has_ended = now - user.last_notice_time >= pacing_duration;
      user.credit += 1 + (has_ended ? released_share * static_cast<double>(user.stale_times.size()) : 0);
    }
    if (user.stale_times.empty() || user.credit < 1) continue;
    user.credit -= 1;
    // In a queue that never drains, the oldest call would time out in flight, with an unknown outcome.
    const auto oldest = user.stale_times.begin();
    const auto next = now < oldest->second ? oldest : std::prev(user.stale_times.end());
    const std::uint64_t call_id = next->first;
    user.stale_times.erase(next);
    return call_id;
  }
  return std::nullopt;
}

void SendPacer::reset() {
  for (auto& [uid, user] : users_) {
    user.credit = initial_credit;
    user.stale_times.clear();
  }
}

TimePoint SendPacer::get_wake_time() const {
  TimePoint time = TimePoint::max();
  for (const auto& [uid, user] : users_) time = std::min(time, user.next_credit_time);
  return time;
}

}  // namespace fieldlock::client
