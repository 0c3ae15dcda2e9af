#pragma once

#include <filesystem>
#include <vector>

namespace fieldlock {

/// Returns the CPUs in the affinity mask of the calling thread.
[[nodiscard]] std::vector<unsigned> list_allowed_cpus();
/// Confines the calling thread, and those that it starts, to `cpus`. An empty list changes nothing.
void set_allowed_cpus(const std::vector<unsigned>& cpus);

/// Returns the processor time that this process can get on `cpus`, in cores. A further hardware thread of a
/// core counts as half a core, and the CPU quotas of the process's cgroup and its ancestors limit the result.
/// `root` contains the directories proc and sys.
[[nodiscard]] double read_cpu_capacity(const std::vector<unsigned>& cpus,
                                       const std::filesystem::path& root = "/");

}  // namespace fieldlock
