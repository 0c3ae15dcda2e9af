#include "fill/verification.h"

#include <fmt/core.h>

#include <future>
#include <stdexcept>
#include <thread>

#include "bench/random.h"
#include "bench/service.h"

namespace fieldlock::fill {
namespace {

template <class Request>
typename Request::Reply time_call(Client& session, Request request, bench::Histogram& latencies,
                                  const std::string& path) {
  const TimePoint start_time = BootClock::now();
  auto result = session.call(std::move(request));
  latencies.record(BootClock::now() - start_time);
  return bench::get_or_throw(std::move(result), "a call on " + path);
}

void verify_sample(Client& session, const FileSet& files, bench::Random& random, SampleLatencies& latencies) {
  const std::uint64_t directory_index = random.draw_index(files.directory_count);
  const std::uint64_t file_index = random.draw_index(files.files_per_directory);
  const std::string directory_path = files.make_directory_path(directory_index);
  const InodeId directory =
      time_call(session, Stat{directory_path, Groups::ownership}, latencies.stat_directory, directory_path)
          .attributes.inode;

  const std::string name = make_file_name(directory_index, file_index);
  const std::string path = fmt::format("{}/{}", directory_path, name);
  const Attributes file = time_call(session, Stat{{directory, name}}, latencies.stat_file, path).attributes;
  const std::uint32_t mode = make_file_mode(directory_index, file_index);
  if (file.type != FileType::file || !file.ownership || file.ownership->mode != mode || !file.link ||
      file.link->parent != directory || file.link->link_count != 1)
    throw std::runtime_error{fmt::format("{} is not a file with mode {:o} and one link", path, mode)};

  const Location temporary{directory, fmt::format("{}.{:x}.tmp", name, random.draw_index(1ULL << 31U))};
  time_call(session, Create{temporary}, latencies.create, directory_path);
  time_call(session, Unlink{temporary}, latencies.unlink, directory_path);
}

}  // namespace

void verify_totals(const Cluster& cluster, const FileSet& files, Duration timeout) {
  const RecursiveTotals expected{.file_count = files.directory_count * files.files_per_directory,
                                 .subdirectory_count = files.directory_count + files.get_project_count()};
  Client session = bench::get_or_throw(cluster.open_session(), "opening a session");
  const TimePoint deadline = BootClock::now() + timeout;
  while (true) {
    const RecursiveTotals totals =
        bench::get_or_throw(session.call(Totals{files.root}), "totals of " + files.root).totals;
    if (totals == expected) return;
    if (BootClock::now() >= deadline) {
      throw std::runtime_error{
          fmt::format("{} has {} files, {} directories and {} bytes; expected {}, {} and 0", files.root,
                      totals.file_count, totals.subdirectory_count, totals.byte_count, expected.file_count,
                      expected.subdirectory_count)};
    }
    std::this_thread::sleep_for(100ms);
  }
}

SampleLatencies verify_samples(const Cluster& cluster, const FileSet& files, const SampleOptions& options) {
  const auto run_session = [&](std::uint32_t index) {
    Client session = bench::get_or_throw(cluster.open_session(), "opening a session");
    bench::get_or_throw(session.call(Stat{files.root, Groups::ownership}), "stat " + files.root);
    bench::Random random{options.seed, index};
    SampleLatencies latencies;
    const TimePoint deadline = BootClock::now() + options.duration;
    while (latencies.create.get_count() == 0 || BootClock::now() < deadline)
      verify_sample(session, files, random, latencies);
    return latencies;
  };
  std::vector<std::future<SampleLatencies>> sessions;
  for (std::uint32_t index = 0; index < options.session_count; ++index)
    sessions.push_back(std::async(std::launch::async, run_session, index));
  SampleLatencies total;
  for (auto& session : sessions) {
    const SampleLatencies latencies = session.get();
    total.stat_directory.merge(latencies.stat_directory);
    total.stat_file.merge(latencies.stat_file);
    total.create.merge(latencies.create);
    total.unlink.merge(latencies.unlink);
  }
  return total;
}

}  // namespace fieldlock::fill
