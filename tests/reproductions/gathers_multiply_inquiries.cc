// Usage: gathers_multiply_inquiries CLIENT_TOML DIRECTORY_COUNT FILE_COUNT READS_STATISTICS
// Prints the duration of three bursts of renames in seconds, the count of failed calls, and the longest chmod
// of an unrelated file in seconds. During the bursts it stats the directories, with their statistics if
// READS_STATISTICS is 1.
#include <algorithm>
#include <atomic>
#include <cstdio>
#include <latch>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "fieldlock/client.h"

using namespace fieldlock;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

static double get_elapsed_s(Clock::time_point start_time) {
  return std::chrono::duration<double>(Clock::now() - start_time).count();
}

static std::uint64_t get_shard(InodeId inode) { return std::to_underlying(inode) >> 52U; }

int main(int /*argument_count*/, char** arguments) {
  const int directory_count = std::stoi(arguments[2]);
  const int file_count = std::stoi(arguments[3]);
  const Groups groups = std::stoi(arguments[4]) == 1 ? Groups::all : Groups::simple;
  const Cluster cluster = Cluster::open(arguments[1], {.io_thread_count = 2}).value();
  Client bystander = Cluster::open(arguments[1]).value().open_session().value();
  std::vector<Client> clients;
  for (int index = 0; index < 32; ++index) clients.push_back(cluster.open_session().value());

  std::atomic<int> failure_count = 0;
  const auto run_burst = [&](int call_count, auto make_request) {
    std::vector<AnyReply> replies(call_count);
    std::latch pending{call_count};
    for (int index = 0; index < call_count; ++index) {
      clients[index % clients.size()].execute_async(make_request(index), {},
                                                    [&, index](Result<AnyReply> result) {
                                                      if (result) replies[index] = std::move(*result);
                                                      if (!result) ++failure_count;
                                                      pending.count_down();
                                                    });
    }
    pending.wait();
    return replies;
  };

  // Selects directories of one shard, which stands for a larger test in which every shard has that many.
  const InodeId parent = bystander.call(Mkdir{"/projects", 0755, 4}).value().inode;
  const InodeId output = bystander.call(Mkdir{"/output", 0755, 4}).value().inode;
  const InodeId unrelated_file = bystander.call(Create{"/unrelated"}).value().inode;
  std::vector<InodeId> directories;
  for (int first = 0; std::ssize(directories) < directory_count; first += 4000) {
    for (const AnyReply& reply :
         run_burst(4000, [&](int index) { return Mkdir{{parent, std::to_string(first + index)}}; })) {
      const InodeId inode = std::get<InodeReply>(reply).inode;
      if (get_shard(inode) == (get_shard(output) + 16) % 32) directories.push_back(inode);
    }
  }
  const auto get_source = [&](int index) {
    return Location{directories[index % directory_count], std::to_string(index)};
  };
  const auto get_output = [&](int index) { return Location{output, std::to_string(index)}; };
  run_burst(file_count, [&](int index) { return Create{get_source(index)}; });
  run_burst(file_count, [&](int index) { return Rename{get_source(index), get_output(index)}; });
  if (failure_count != 0) return 2;

  std::atomic<bool> is_finished = false;
  double max_bystander_s = 0;
  std::thread probe{[&] {
    while (!is_finished) {
      const auto start_time = Clock::now();
      static_cast<void>(bystander.call(Chmod{unrelated_file, 0644}));
      max_bystander_s = std::max(max_bystander_s, get_elapsed_s(start_time));
      std::this_thread::sleep_for(50ms);
    }
  }};
  std::thread reader{[&] {
    while (!is_finished) {
      run_burst(directory_count, [&](int index) { return Stat{directories[index], groups}; });
      std::this_thread::sleep_for(10ms);
    }
  }};
  std::this_thread::sleep_for(1s);
  const auto start_time = Clock::now();
  for (int first = 0; first < 3 * file_count && failure_count == 0; first += file_count)
    run_burst(file_count, [&](int index) {
      return Rename{get_output(first + index), get_output(first + file_count + index)};
    });
  const double duration_s = get_elapsed_s(start_time);
  is_finished = true;
  probe.join();
  reader.join();
  std::printf("%.2f %d %.2f\n", duration_s, failure_count.load(), max_bystander_s);
}
