// Usage: lock_waiter_queue_stalls_shard CLIENT_TOML WRITE_COUNT
// Truncates /d/shared WRITE_COUNT times at once from 64 sessions, while another session changes /d/other
// every 10 ms. Prints the duration of all writes in seconds, the count that failed, and the longest call on
// /d/other in seconds.
#include <algorithm>
#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <latch>
#include <thread>
#include <vector>

#include "fieldlock/client.h"

using namespace fieldlock;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

static double get_elapsed_s(Clock::time_point start_time) {
  return std::chrono::duration<double>(Clock::now() - start_time).count();
}

int main(int /*argument_count*/, char** arguments) {
  const int write_count = std::atoi(arguments[2]);
  const Cluster cluster = Cluster::open(arguments[1], {.io_thread_count = 2}).value();
  Client bystander = Cluster::open(arguments[1]).value().open_session().value();
  const InodeId shared_inode = bystander.call(Stat{"/d/shared", Groups::none}).value().attributes.inode;
  const InodeId other_inode = bystander.call(Stat{"/d/other", Groups::none}).value().attributes.inode;
  std::vector<Client> writers;
  for (int index = 0; index < 64; ++index) {
    writers.push_back(cluster.open_session().value());
    writers.back().call(Stat{"/"}).value();
  }

  std::atomic<bool> is_finished = false;
  double max_bystander_s = 0;
  std::thread probe{[&] {
    while (!is_finished) {
      const auto start_time = Clock::now();
      static_cast<void>(bystander.call(Chmod{other_inode, 0644}));
      max_bystander_s = std::max(max_bystander_s, get_elapsed_s(start_time));
      std::this_thread::sleep_for(10ms);
    }
  }};
  std::latch pending{write_count};
  std::atomic<int> failure_count = 0;
  const auto start_time = Clock::now();
  for (int index = 0; index < write_count; ++index) {
    writers[index % writers.size()].call_async(SetSize{shared_inode, static_cast<std::uint64_t>(index)},
                                               {.credentials = {.uid = 1000, .gid = 1000}},
                                               [&](Result<EmptyReply> result) {
                                                 if (!result) ++failure_count;
                                                 pending.count_down();
                                               });
  }
  pending.wait();
  const double duration_s = get_elapsed_s(start_time);
  is_finished = true;
  probe.join();
  std::printf("%.2f %d %.2f\n", duration_s, failure_count.load(), max_bystander_s);
}
