#pragma once

#include <cstdint>
#include <memory>
#include <thread>
#include <vector>

#include "bench/actor_group.h"

namespace fieldlock::bench {

using ActorGroups = std::vector<std::unique_ptr<ActorGroup>>;

/// Threads that offer each open-loop job when it is due, from `start_time` until `end_time`.
class Dispatcher {
 public:
  Dispatcher(const Workload& workload, const ActorGroups& groups, TimePoint start_time, TimePoint end_time);

  /// Waits for the end. Returns, for each group, the jobs that were due but never offered, because the
  /// threads could not keep up.
  [[nodiscard]] std::vector<std::uint64_t> wait_for_end();

 private:
  void run_share(std::size_t share_index);

  const Workload* workload_;
  const ActorGroups* groups_;
  TimePoint start_time_;
  TimePoint end_time_;
  std::size_t share_count_;
  std::vector<std::atomic<std::uint64_t>> missed_counts_;
  std::vector<std::jthread> threads_;
};

}  // namespace fieldlock::bench
