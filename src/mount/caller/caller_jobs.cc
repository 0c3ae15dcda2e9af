#include "mount/caller/caller_jobs.h"

#include <algorithm>
#include <ranges>

#include "mount/caller/thread_file.h"

namespace fieldlock::mount {
namespace {

/// A process can move to another cgroup, and its id can be reused.
constexpr Duration entry_lifetime = 5s;

}  // namespace

std::string_view parse_job_name(std::string_view cgroups) {
  std::string_view deepest_path;
  for (const auto line : std::views::split(cgroups, '\n')) {
    std::string_view path{line.begin(), line.end()};
    path.remove_prefix(std::min(path.find('/'), path.size()));
    if (path != "/" && std::ranges::count(path, '/') >= std::ranges::count(deepest_path, '/') &&
        !path.empty())
      deepest_path = path;
  }
  return deepest_path.substr(0, deepest_path.find("/step_"));
}

std::shared_ptr<const std::string> CallerJobs::find_job(pid_t thread_id, TimePoint time) {
  if (thread_id == 0) return nullptr;
  Entry& entry = entries_.at(static_cast<std::size_t>(thread_id) % entries_.size());
  const std::scoped_lock lock{entry.mutex};
  if (entry.thread_id != thread_id || time >= entry.expiry_time) {
    ThreadFile file{thread_id, "cgroup"};
    const std::string_view name = parse_job_name(file.read_text().value_or(""));
    entry.thread_id = thread_id;
    entry.expiry_time = time + entry_lifetime;
    entry.job = name.empty() ? nullptr : std::make_shared<const std::string>(name);
  }
  return entry.job;
}

}  // namespace fieldlock::mount
