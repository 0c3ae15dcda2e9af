#pragma once

#include <sys/types.h>

#include <array>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>

#include "common/base/clock.h"

namespace fieldlock::mount {

/// Returns the deepest path in the text of /proc/PID/cgroup, without the steps and tasks of a Slurm job.
[[nodiscard]] std::string_view parse_job_name(std::string_view cgroups);

/// A cache of the callers' cgroups, for CallOptions::job. Thread-safe.
class CallerJobs {
 public:
  /// Returns null for a thread in the root cgroup, and for one that /proc does not show.
  [[nodiscard]] std::shared_ptr<const std::string> find_job(pid_t thread_id, TimePoint time);

 private:
  struct Entry {
    std::mutex mutex;
    pid_t thread_id = 0;
    TimePoint expiry_time;
    std::shared_ptr<const std::string> job;
  };

  std::array<Entry, 4093> entries_;
};

}  // namespace fieldlock::mount
