#include "mount/fuse/blocked_threads.h"

#include <glob.h>

#include <fstream>
#include <memory>
#include <span>

#include "mount/caller/proc_directory.h"
#include "mount/fuse/request_loop.h"

namespace fieldlock::mount {
namespace {

constexpr Duration min_scan_interval = 250ms;
/// A later request does not come from the end of a recorded wait.
constexpr Duration record_lifetime = 1s;

/// Returns each thread in state D, with its count of voluntary context switches.
std::unordered_map<pid_t, std::string> list_blocked_threads() {
  glob_t paths{};
  const std::unique_ptr<glob_t, void (*)(glob_t*)> owner{&paths, ::globfree};
  // NOLINTNEXTLINE(concurrency-mt-unsafe): only the expansion of "~" is unsafe.
  if (::glob((get_proc_directory() + "/[0-9]*/task/*/status").c_str(), GLOB_NOSORT, nullptr, &paths) != 0)
    return {};
  std::unordered_map<pid_t, std::string> threads;
  for (const char* path : std::span{paths.gl_pathv, paths.gl_pathc}) {
    std::ifstream status{path};
    pid_t thread_id = 0;
    for (std::string key, value; std::getline(status, key, '\t') && std::getline(status, value);) {
      if (key == "State:" && !value.starts_with('D')) break;
      if (key == "Pid:") thread_id = std::stoi(value);
      if (key == "voluntary_ctxt_switches:") threads[thread_id] = value;
    }
  }
  return threads;
}

}  // namespace

void BlockedThreads::record_threads() {
  RequestLoop::prepare_to_block();
  const std::scoped_lock scan_lock{scan_mutex_};
  if (BootClock::now() < scan_time_.load() + min_scan_interval) return;
  const auto threads = list_blocked_threads();
  const TimePoint now = BootClock::now();
  const std::scoped_lock lock{mutex_};
  std::erase_if(waits_, [&](const auto& item) {
    const auto position = threads.find(item.first);
    return position == threads.end() || position->second != item.second.switch_count;
  });
  for (const auto& [thread_id, switch_count] : threads) waits_.try_emplace(thread_id, now, switch_count);
  scan_time_ = now;
}

TimePoint BlockedThreads::take_start_time(pid_t thread_id) {
  const TimePoint now = BootClock::now();
  if (now > scan_time_.load() + record_lifetime) return now;
  const std::scoped_lock lock{mutex_};
  const auto node = waits_.extract(thread_id);
  return node ? node.mapped().start_time : now;
}

}  // namespace fieldlock::mount
