#include "common/base/thread_placement.h"

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <ctime>
#include <thread>
#include <vector>

#include "common/base/realtime_budget.h"

namespace fieldlock {
namespace {

constexpr std::size_t min_core_count = 4;
/// Checkpoints and compactions each need one.
constexpr std::size_t min_normal_core_count = 2;
/// A moderate value: background threads take RocksDB mutexes that an event loop may wait for.
constexpr int background_niceness = 5;

/// 0 while placement is off.
std::atomic<std::size_t> host_event_loop_count = 0;
HostPosition host_position;

const std::vector<int>& get_usable_cores() {
  static const std::vector<int> cores = [] {
    std::vector<int> found;
    cpu_set_t set{};
    sched_getaffinity(getpid(), sizeof(set), &set);
    for (int core = 0; core < CPU_SETSIZE; ++core) {
      if (CPU_ISSET(core, &set)) found.push_back(core);
    }
    return found;
  }();
  return cores;
}

/// The lowest real-time priority, which yields to the kernel's interrupt threads.
bool set_realtime(bool is_realtime) {
  const sched_param parameters{.sched_priority = is_realtime ? 1 : 0};
  return sched_setscheduler(0, is_realtime ? SCHED_RR : SCHED_OTHER, &parameters) == 0;
}

bool confine_thread(CoreRange range) {
  const std::vector<int>& cores = get_usable_cores();
  cpu_set_t set{};
  for (std::size_t index = range.begin; index < range.end; ++index) CPU_SET(cores[index], &set);
  return sched_setaffinity(0, sizeof(set), &set) == 0;
}

}  // namespace

CoreRange get_core_range(ThreadRole role, std::size_t core_count, std::size_t event_loop_count) {
  const std::size_t middle = core_count / 2;
  const std::size_t last_quarter = core_count - (core_count / 4);
  const std::size_t last_eighth = core_count - std::max<std::size_t>(core_count / 8, 1);
  const bool has_many_servers = event_loop_count > max_server_loop_count && 2 * event_loop_count > middle;
  // A page fault in a virtual machine can stop a core for several ms, whatever priority the journal has.
  const std::size_t normal_end =
      has_many_servers || last_eighth - middle < min_normal_core_count ? core_count : last_eighth;
  switch (role) {
    case ThreadRole::event_loop:
      return {0, middle};
    case ThreadRole::generator:
      return {middle, last_quarter};
    case ThreadRole::dispatcher:
      // It would wait for a whole iteration behind a generator's loop, because their priorities are equal.
      return last_quarter < last_eighth ? CoreRange{last_quarter, last_eighth}
                                        : CoreRange{middle, last_quarter};
    case ThreadRole::journal:
      return {last_eighth, core_count};
    case ThreadRole::background:
      return {middle, normal_end};
    default:
      // Many servers on one host are a local cluster, whose clients need cores too.
      return {has_many_servers ? last_quarter : middle, normal_end};
  }
}

CoreRange get_journal_core_range(std::size_t core_count, HostPosition position) {
  const CoreRange range = get_core_range(ThreadRole::journal, core_count, 0);
  const std::size_t range_size = range.end - range.begin;
  if (position.server_count <= 2 * range_size) return range;
  const std::size_t core = range.end - 1 - (position.server_index % ((range_size + 1) / 2));
  return {core, core + 1};
}

std::size_t get_usable_core_count() { return std::max<std::size_t>(get_usable_cores().size(), 1); }

bool enable_thread_placement(std::size_t event_loop_count, HostPosition position) {
  if (get_usable_core_count() < std::max(min_core_count, 2 * event_loop_count) || !set_realtime(true))
    return false;
  host_position = position;
  host_event_loop_count = event_loop_count;
  place_thread(ThreadRole::worker);
  return true;
}

void avoid_server_cores() {
  const std::size_t core_count = get_usable_core_count();
  // Fewer cores would leave the caller one or two.
  if (core_count < 2 * min_core_count) return;
  confine_thread({get_core_range(ThreadRole::event_loop, core_count, 0).end,
                  get_core_range(ThreadRole::journal, core_count, 0).begin});
}

void pause_within_realtime_budget() {
  // A thread inherits its scheduling class, so it may be real-time without having been placed.
  thread_local RealtimeBudget budget{sched_getscheduler(0) == SCHED_RR ? read_max_realtime_share() : 1};
  const TimePoint time = BootClock::now();
  if (!budget.is_check_due(time)) return;
  timespec cpu_time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &cpu_time);
  std::this_thread::sleep_for(budget.get_pause(time, (cpu_time.tv_sec * 1s) + (cpu_time.tv_nsec * 1ns)));
}

void place_thread(ThreadRole role) {
  // It fails only if the process is already nicer, which is as good.
  if (role == ThreadRole::background)
    setpriority(PRIO_PROCESS, static_cast<id_t>(gettid()), background_niceness);
  if (host_event_loop_count == 0) return;
  const CoreRange range = role == ThreadRole::journal
                              ? get_journal_core_range(get_usable_core_count(), host_position)
                              : get_core_range(role, get_usable_core_count(), host_event_loop_count);
  // It fails if those cores have left the process's cpuset. The thread then must not displace others
  // anywhere.
  const bool is_confined = confine_thread(range);
  set_realtime(is_confined && role < ThreadRole::worker);
}

}  // namespace fieldlock
