#include "common/net/poll_pacer.h"

namespace fieldlock {
namespace {

constexpr Duration poll_interval = 200us;
constexpr Duration window = 5ms;
/// 20,000 events/s, more than one client with one call outstanding can cause.
constexpr std::size_t min_window_event_count = 100;
/// 2,000 events/s, more than heartbeats and renewals cause.
constexpr std::size_t min_spin_event_count = 10;
constexpr Duration spin_duration = 400us;

}  // namespace

Duration PollPacer::get_delay(TimePoint time) const {
  return is_pacing_ ? last_poll_time_ + poll_interval - time : Duration{};
}

bool PollPacer::should_spin(TimePoint time) const {
  return has_steady_input_ && !is_pacing_ && time < spin_end_;
}

void PollPacer::record_poll(TimePoint time, std::size_t event_count) {
  last_poll_time_ = time;
  window_event_count_ += event_count;
  if (event_count > 0) spin_end_ = time + spin_duration;
  if (time - window_start_ < window) return;
  is_pacing_ = window_event_count_ * window >= min_window_event_count * (time - window_start_);
  has_steady_input_ = window_event_count_ * window >= min_spin_event_count * (time - window_start_);
  window_start_ = time;
  window_event_count_ = 0;
}

}  // namespace fieldlock
