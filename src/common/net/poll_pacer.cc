#include "common/net/poll_pacer.h"

namespace fieldlock {
namespace {

constexpr Duration poll_interval = 200us;
constexpr Duration window = 5ms;
/// 20,000 events/s, more than one client with one call outstanding can cause.
constexpr std::size_t min_window_event_count = 100;

}  // namespace

Duration PollPacer::get_delay(TimePoint time) const {
  return is_pacing_ ? last_poll_time_ + poll_interval - time : Duration{};
}

void PollPacer::record_poll(TimePoint time, std::size_t event_count) {
  last_poll_time_ = time;
  window_event_count_ += event_count;
  if (time - window_start_ < window) return;
  is_pacing_ = window_event_count_ * window >= min_window_event_count * (time - window_start_);
  window_start_ = time;
  window_event_count_ = 0;
}

}  // namespace fieldlock
