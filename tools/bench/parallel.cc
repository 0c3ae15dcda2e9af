#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <semaphore>
#include <vector>

#include "bench/service.h"

namespace fieldlock::bench {

namespace {

constexpr std::size_t max_thread_count = 64;
/// Shared by nested calls, which would otherwise start a thread for each directory of a tree.
std::counting_semaphore<> spare_threads{4 * max_thread_count};

}  // namespace

void run_in_parallel(std::size_t count, const std::function<void(std::size_t)>& task) {
  std::atomic<std::size_t> next_index{0};
  const auto run_tasks = [&] {
    try {
      for (std::size_t index = next_index++; index < count; index = next_index++) task(index);
    } catch (...) {
      next_index = count;
      throw;
    }
  };
  std::vector<std::future<void>> threads;
  while (threads.size() + 1 < std::min(count, max_thread_count) && spare_threads.try_acquire()) {
    threads.push_back(std::async(std::launch::async, [&] {
      const absl::Cleanup release{[] { spare_threads.release(); }};
      run_tasks();
    }));
  }
  run_tasks();
  for (auto& thread : threads) thread.get();
}

}  // namespace fieldlock::bench
