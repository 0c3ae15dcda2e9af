#include "bench/dispatcher.h"

#include <algorithm>
#include <cmath>

#include "bench/arrivals.h"
#include "bench/resource_usage.h"
#include "common/base/thread_placement.h"

namespace fieldlock::bench {
namespace {

/// Arrivals within one tick share a wake-up. The delay that this adds counts as latency.
constexpr Duration tick = 250us;
constexpr Duration max_sleep = 1ms;
/// How long after the end a thread that fell behind keeps offering.
constexpr Duration catch_up_period = 1s;

std::size_t get_thread_count(const Workload& workload) {
  constexpr double jobs_per_thread_second = 80'000;
  double total_rate = 0;
  for (const ActorSpec& actor : workload.actors) total_rate += actor.get_rate(workload.rate);
  if (workload.initial_burst) total_rate *= workload.initial_burst->rate_factor;
  const double max_count = static_cast<double>(std::max(get_usable_core_count() / 4, 1UZ));
  return static_cast<std::size_t>(std::clamp(std::ceil(total_rate / jobs_per_thread_second), 1.0, max_count));
}

}  // namespace

Dispatcher::Dispatcher(const Workload& workload, const ActorGroups& groups, TimePoint start_time,
                       TimePoint end_time)
    : workload_(&workload),
      groups_(&groups),
      start_time_(start_time),
      end_time_(end_time),
      share_count_(get_thread_count(workload)),
      missed_counts_(groups.size()) {
  for (std::size_t index = 0; index < share_count_; ++index)
    threads_.emplace_back([this, index] { run_share(index); });
}

std::vector<std::uint64_t> Dispatcher::wait_for_end() {
  threads_.clear();
  return {missed_counts_.begin(), missed_counts_.end()};
}

void Dispatcher::run_share(std::size_t share_index) {
  place_thread(ThreadRole::dispatcher);
  struct Source {
    std::size_t group_index;
    double rate;
    Arrivals arrivals;
  };
  std::vector<Source> sources;
  for (std::size_t index = 0; index < groups_->size(); ++index) {
    const ActorSpec& actor = workload_->actors[index];
    const double rate = actor.get_rate(workload_->rate);
    const Random random{workload_->seed, ~((index << 32U) | share_index)};
    const InitialBurst burst =
        actor.rate_factor > 0 ? workload_->initial_burst.value_or(InitialBurst{}) : InitialBurst{};
    if (actor.is_open_loop())
      sources.push_back({index, rate, {actor, {rate, share_index, share_count_, burst}, random}});
  }

  for (TimePoint now = BootClock::now(); now < end_time_ + catch_up_period; now = BootClock::now()) {
    const auto source =
        std::ranges::min_element(sources, {}, [](const Source& each) { return each.arrivals.get_offset(); });
    const TimePoint due_time = source == sources.end()
                                   ? end_time_
                                   : std::min(start_time_ + source->arrivals.get_offset(), end_time_);
    if (due_time > now) {
      if (share_index == 0) std::ranges::for_each(*groups_, &ActorGroup::resume_parked_workers);
      std::this_thread::sleep_for(std::clamp(due_time - now, tick, max_sleep));
    } else if (due_time == end_time_) {
      return;
    } else {
      (*groups_)[source->group_index]->offer_job(source->arrivals.get_session_index(), due_time);
      source->arrivals.advance();
    }
  }
  for (const Source& source : sources) {
    const std::chrono::duration<double> remainder = std::clamp(
        end_time_ - start_time_ - source.arrivals.get_offset(), Duration::zero(), workload_->duration);
    missed_counts_[source.group_index] +=
        static_cast<std::uint64_t>(remainder.count() * source.rate / static_cast<double>(share_count_));
  }
}

}  // namespace fieldlock::bench
