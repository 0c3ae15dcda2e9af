#include <algorithm>
#include <atomic>
#include <future>
#include <vector>

#include "bench/service.h"

namespace fieldlock::bench {

void run_in_parallel(std::size_t count, const std::function<void(std::size_t)>& task) {
  constexpr std::size_t max_thread_count = 64;
  std::atomic<std::size_t> next_index{0};
  const auto run_tasks = [&] {
    try {
      for (std::size_t index = next_index++; index < count; index = next_index++) task(index);
    } catch (...) {
      next_index = count;
      throw;
    }
  };
  std::vector<std::future<void>> threads(std::min(count, max_thread_count));
  for (auto& thread : threads) thread = std::async(std::launch::async, run_tasks);
  for (auto& thread : threads) thread.get();
}

}  // namespace fieldlock::bench
