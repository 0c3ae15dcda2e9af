#include "server/runtime/cpu_capacity.h"

#include <fmt/format.h>
#include <sched.h>

#include <algorithm>
#include <fstream>
#include <limits>
#include <set>
#include <string>

namespace fieldlock {
namespace {

constexpr double no_quota = std::numeric_limits<double>::infinity();

double count_cores(const std::vector<unsigned>& cpus, const std::filesystem::path& root) {
  std::set<std::string> cores;
  for (const unsigned cpu : cpus) {
    std::string siblings = std::to_string(cpu);
    std::ifstream{root / fmt::format("sys/devices/system/cpu/cpu{}/topology/thread_siblings_list", cpu)} >>
        siblings;
    cores.insert(siblings);
  }
  return static_cast<double>(cores.size() + cpus.size()) / 2;
}

/// Without a quota, cgroup v2 has "max" in cpu.max, and cgroup v1 has -1 in cpu.cfs_quota_us.
double read_cgroup_quota(const std::filesystem::path& directory) {
  double quota_us = 0;
  double period_us = 0;
  std::ifstream{directory / "cpu.max"} >> quota_us >> period_us;
  std::ifstream{directory / "cpu.cfs_quota_us"} >> quota_us;
  std::ifstream{directory / "cpu.cfs_period_us"} >> period_us;
  return quota_us > 0 && period_us > 0 ? quota_us / period_us : no_quota;
}

double read_process_quota(const std::filesystem::path& root) {
  double quota = no_quota;
  std::ifstream cgroups{root / "proc/self/cgroup"};
  std::string hierarchy_id;
  std::string controllers;
  std::string path;
  while (std::getline(cgroups, hierarchy_id, ':') && std::getline(cgroups, controllers, ':') &&
         std::getline(cgroups, path)) {
    // In a container, the mount point may be the process's own cgroup.
    std::filesystem::path directory = root / "sys/fs/cgroup" / controllers;
    quota = std::min(quota, read_cgroup_quota(directory));
    for (const std::filesystem::path& component : std::filesystem::path{path}.relative_path())
      quota = std::min(quota, read_cgroup_quota(directory /= component));
  }
  return quota;
}

}  // namespace

std::vector<unsigned> list_allowed_cpus() {
  cpu_set_t set{};
  sched_getaffinity(0, sizeof(set), &set);
  std::vector<unsigned> cpus;
  for (unsigned cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &set)) cpus.push_back(cpu);
  }
  return cpus;
}

void set_allowed_cpus(const std::vector<unsigned>& cpus) {
  if (cpus.empty()) return;
  cpu_set_t set{};
  for (const unsigned cpu : cpus) CPU_SET(cpu, &set);
  // It fails only if all of `cpus` have left the process's cpuset, and the thread then keeps its CPUs.
  sched_setaffinity(0, sizeof(set), &set);
}

double read_cpu_capacity(const std::vector<unsigned>& cpus, const std::filesystem::path& root) {
  return std::min(count_cores(cpus, root), read_process_quota(root));
}

}  // namespace fieldlock
