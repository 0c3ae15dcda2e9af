// Measures stats that the cache of one session answers, by handle and by a path of depth 6. The paths are in
// one directory, or alternate between two, so that no walk continues from the prefix of the previous one.

#include <fmt/format.h>

#include <atomic>
#include <chrono>
#include <cstdlib>
#include <thread>
#include <vector>

#include "fieldlock/client.h"

namespace {

using namespace fieldlock;

constexpr std::size_t file_count = 16;
constexpr std::size_t path_depth = 6;
constexpr std::chrono::seconds measurement_duration{1};

struct File {
  Location location;
  InodeId inode{};
};

template <class Value>
Value get_or_exit(Result<Value> result) {
  if (result) return std::move(*result);
  fmt::print(stderr, "{} {}\n", get_status_name(result.error().status), result.error().message);
  std::quick_exit(EXIT_FAILURE);
}

std::vector<File> create_files(Client& client) {
  const CallOptions root{.credentials = {.uid = 0, .gid = 0}};
  std::string path =
      fmt::format("/cached-stat-{}", std::chrono::system_clock::now().time_since_epoch().count());
  for (std::size_t depth = 1; depth < path_depth; ++depth) {
    if (depth > 1) path += fmt::format("/level_{}", depth);
    get_or_exit(client.call(Mkdir{path}, root));
  }
  std::vector<File> files;
  for (std::size_t index = 0; index < file_count; ++index) {
    const std::string file_path =
        fmt::format("{}/korvath_cohort_00000000_lane04_shard_{:010}.bam", path, index);
    files.push_back({file_path, get_or_exit(client.call(Create{file_path}, root)).inode});
  }
  return files;
}

/// Returns the number of cache hits. Every reply must name the right inode.
std::uint64_t stat_until_stopped(Client& client, const std::vector<File>& files,
                                 const std::stop_token& stop) {
  const CallOptions user{.credentials = {.uid = 2000, .gid = 100}};
  std::uint64_t hit_count = 0;
  while (!stop.stop_requested()) {
    for (const File& file : files) {
      const Result<StatReply> reply = client.stat(file.location, Groups::all, user);
      if (!reply || reply->attributes.inode != file.inode) {
        fmt::print(stderr, "stat of inode {} failed or returned another inode\n",
                   std::to_underlying(file.inode));
        std::quick_exit(EXIT_FAILURE);
      }
      hit_count += reply->is_cached ? 1 : 0;
    }
  }
  return hit_count;
}

double measure_million_hits_per_second(Client& client, const std::vector<File>& files,
                                       unsigned thread_count) {
  std::atomic<std::uint64_t> hit_count = 0;
  const auto start_time = std::chrono::steady_clock::now();
  std::vector<std::jthread> threads;
  while (threads.size() < thread_count)
    threads.emplace_back(
        [&](const std::stop_token& stop) { hit_count += stat_until_stopped(client, files, stop); });
  std::this_thread::sleep_for(measurement_duration);
  for (std::jthread& thread : threads) thread.request_stop();
  threads.clear();
  const std::chrono::duration<double, std::micro> duration = std::chrono::steady_clock::now() - start_time;
  return static_cast<double>(hit_count) / duration.count();
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 2) {
    fmt::print(stderr, "Usage: fieldlock-cached-stat CLIENT_TOML\n");
    return EXIT_FAILURE;
  }
  const Cluster cluster = get_or_exit(Cluster::open(arguments[1]));
  Client client = get_or_exit(cluster.open_session());
  const std::vector<File> paths = create_files(client);
  std::vector<File> alternating_paths = create_files(client);
  for (std::size_t index = 0; index < file_count; index += 2) alternating_paths[index] = paths[index];
  std::vector<File> handles = paths;
  for (File& file : handles) file.location = file.inode;
  for (unsigned thread_count = 1; thread_count <= std::thread::hardware_concurrency(); thread_count *= 4) {
    const double handle_rate = measure_million_hits_per_second(client, handles, thread_count);
    const double path_rate = measure_million_hits_per_second(client, paths, thread_count);
    const double alternating_rate = measure_million_hits_per_second(client, alternating_paths, thread_count);
    fmt::print(
        "{:3} threads: {:6.1f} M/s by handle, {:6.1f} M/s by path, {:6.1f} M/s in alternating directories\n",
        thread_count, handle_rate, path_rate, alternating_rate);
  }
}
