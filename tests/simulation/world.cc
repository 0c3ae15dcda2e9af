#include "simulation/world.h"

#include <xxhash.h>

#include <algorithm>
#include <numeric>

#include "common/base/check.h"

namespace fieldlock::simulation {
namespace {

constexpr Duration poll_interval = 20ms;

constexpr auto is_later = [](const auto& left, const auto& right) {
  return std::pair{left.time, left.sequence} > std::pair{right.time, right.sequence};
};

}  // namespace

std::size_t Random::pick_weighted(const std::vector<std::uint32_t>& weights) {
  std::uint64_t rest = draw_below(std::reduce(weights.begin(), weights.end(), std::uint64_t{0}));
  std::size_t index = 0;
  while (rest >= weights[index]) rest -= weights[index++];
  return index;
}

void World::schedule(Duration delay, Action action) {
  check(++event_count_ < max_event_count_, "a simulation ends within max_event_count events");
  if (free_action_indexes_.empty()) {
    free_action_indexes_.push_back(actions_.size());
    actions_.emplace_back();
  }
  const std::size_t index = free_action_indexes_.back();
  free_action_indexes_.pop_back();
  actions_[index] = std::move(action);
  events_.push_back({time_ + delay, event_count_, index});
  std::ranges::push_heap(events_, is_later);
}

void World::run_events_until(Duration end) {
  while (!events_.empty() && events_.front().time <= end) {
    std::ranges::pop_heap(events_, is_later);
    const Event event = events_.back();
    events_.pop_back();
    time_ = event.time;
    Action action = std::move(actions_[event.action_index]);
    free_action_indexes_.push_back(event.action_index);
    action();
  }
  time_ = end;
}

bool World::run_until(const std::function<bool()>& is_done, Duration timeout) {
  const Duration deadline = time_ + timeout;
  while (!is_done()) {
    if (time_ >= deadline) return false;
    run_events_until(time_ + poll_interval);
  }
  return true;
}

void World::run_for(Duration duration) { run_events_until(time_ + duration); }

void World::add_to_digest(std::string_view bytes) {
  digest_ = XXH3_64bits_withSeed(bytes.data(), bytes.size(), digest_ + time_.count());
}

void World::print_trace(std::string_view text) const {
  fmt::print("{:12.6f} {}\n", std::chrono::duration<double>(time_).count(), text);
  std::fflush(stdout);
}

}  // namespace fieldlock::simulation
