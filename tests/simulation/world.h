#pragma once

#include <fmt/format.h>

#include <random>
#include <string_view>
#include <vector>

#include "common/base/counters.h"
#include "common/base/scheduler.h"

namespace fieldlock::simulation {

/// Seeded choices that do not depend on the standard library's distributions.
class Random {
 public:
  explicit Random(std::uint64_t seed) : engine_(seed) {}

  std::uint64_t draw_seed() { return engine_(); }
  std::uint64_t draw_below(std::uint64_t count) { return engine_() % count; }
  std::uint64_t draw_between(std::uint64_t low, std::uint64_t high) {
    return low + draw_below(high - low + 1);
  }
  Duration draw_duration(Duration low, Duration high) {
    return Duration{draw_between(low.count(), high.count())};
  }
  /// Returns true in `percent` of 100 draws.
  bool draw_percent(std::uint64_t percent) { return draw_below(100) < percent; }

  template <class Value>
  Value pick(std::initializer_list<Value> values) {
    return values.begin()[draw_below(values.size())];
  }
  template <class Container>
  auto& pick_from(Container& values) {
    return values[draw_below(values.size())];
  }
  /// Returns an index with a probability that is proportional to its weight.
  std::size_t pick_weighted(const std::vector<std::uint32_t>& weights);

 private:
  std::mt19937_64 engine_;
};

/// True time, its event queue, and what a run reports.
class World {
 public:
  /// The default of `max_event_count` is far above any seed that makes progress.
  explicit World(bool is_tracing, std::uint64_t max_event_count = 30'000'000)
      : is_tracing_(is_tracing), max_event_count_(max_event_count) {}

  [[nodiscard]] Duration get_time() const { return time_; }
  void schedule(Duration delay, Action action);

  /// Runs events until `is_done` holds. Returns false if `timeout` passes first.
  bool run_until(const std::function<bool()>& is_done, Duration timeout);
  void run_for(Duration duration);

  /// Mixes `bytes` and the time into the digest, which two runs of one seed must share.
  void add_to_digest(std::string_view bytes);
  [[nodiscard]] std::uint64_t get_digest() const { return digest_; }

  /// Faults and coverage probes of all processes.
  [[nodiscard]] Counters& get_counters() { return counters_; }

  [[nodiscard]] bool is_tracing() const { return is_tracing_; }
  template <class... Arguments>
  void trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (is_tracing_) print_trace(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

 private:
  /// Its action is elsewhere, so that the heap moves only plain numbers.
  struct Event {
    Duration time{};
    std::uint64_t sequence = 0;
    std::size_t action_index = 0;
  };

  void run_events_until(Duration end);
  void print_trace(std::string_view text) const;

  bool is_tracing_;
  std::uint64_t max_event_count_;
  Duration time_{};
  std::uint64_t event_count_ = 0;
  std::uint64_t digest_ = 0;
  std::vector<Event> events_;  ///< A heap.
  std::vector<Action> actions_;
  std::vector<std::size_t> free_action_indexes_;
  Counters counters_;
};

}  // namespace fieldlock::simulation
