// Usage: mkdir_layouts_stall_servers CLIENT_TOML CALL_COUNT FRAGMENT_COUNT
// uid 1000 sends CALL_COUNT mkdir calls at once from 64 sessions, while root creates a file elsewhere every
// 10 ms. Prints the count of failed mkdir calls, and the longest create in seconds.
#include <algorithm>
#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <latch>
#include <string>
#include <thread>
#include <vector>

#include "fieldlock/client.h"

using namespace fieldlock;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

int main(int /*argument_count*/, char** arguments) {
  const int call_count = std::atoi(arguments[2]);
  const Cluster cluster = Cluster::open(arguments[1], {.io_thread_count = 2}).value();
  Client bystander = Cluster::open(arguments[1]).value().open_session().value();
  const std::uint32_t fragment_count = std::atoi(arguments[3]);
  const InodeId parent = bystander.call(Mkdir{"/scratch", 0777, 64}).value().inode;
  const InodeId probed_directory = bystander.call(Mkdir{"/other", 0755, 4}).value().inode;
  std::vector<Client> sessions;
  for (int index = 0; index < 64; ++index) {
    sessions.push_back(cluster.open_session().value());
    sessions.back().call(Stat{"/"}).value();
  }

  std::atomic<bool> is_finished = false;
  std::chrono::duration<double> max_bystander_duration{};
  std::thread probe{[&] {
    for (int index = 0; !is_finished; ++index) {
      const auto start_time = Clock::now();
      static_cast<void>(bystander.call(Create{{probed_directory, "file-" + std::to_string(index)}}));
      max_bystander_duration =
          std::max<std::chrono::duration<double>>(max_bystander_duration, Clock::now() - start_time);
      std::this_thread::sleep_for(10ms);
    }
  }};
  std::latch pending{call_count};
  std::atomic<int> failure_count = 0;
  for (int index = 0; index < call_count; ++index) {
    const Mkdir request{{parent, std::to_string(index)}, 0755, fragment_count};
    sessions[index % sessions.size()].call_async(request, {.credentials = {.uid = 1000, .gid = 1000}},
                                                 [&](auto result) {
                                                   if (!result) ++failure_count;
                                                   pending.count_down();
                                                 });
  }
  pending.wait();
  is_finished = true;
  probe.join();
  std::printf("%d %.2f\n", failure_count.load(), max_bystander_duration.count());
}
