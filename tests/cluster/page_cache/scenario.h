#pragma once

// Scenarios that run processes on two mounts, and compare what they see with a model in shared memory. No
// check depends on speed.

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/types.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <functional>
#include <source_location>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/clock.h"

namespace fieldlock::page_scenarios {

struct Scenario {
  std::string name;
  std::function<void()> run;
  bool also_runs_on_one_mount = false;
};

[[nodiscard]] std::vector<Scenario> list_scenarios();
[[nodiscard]] std::vector<Scenario> list_mapping_scenarios();
[[nodiscard]] std::vector<Scenario> list_reader_scenarios();
[[nodiscard]] std::vector<Scenario> list_writer_scenarios();

struct Settings {
  std::array<std::string, 2> mount_points;
  Duration duration{};  ///< Of a ProcessGroup.
  pid_t first_mount_process_id = 0;
};
[[nodiscard]] Settings& get_settings();

/// The exit code of a scenario that this host cannot run.
inline constexpr int skip_exit_code = 77;
[[noreturn]] void skip_scenario(std::string_view reason);

/// Ends the process with a message unless `condition` holds. `values` are printed in their order.
template <class... Values>
struct require {  // NOLINT(readability-identifier-naming): it is called like a function.
  explicit require(bool condition, const Values&... values,
                   std::source_location location = std::source_location::current());
};
template <class... Values>
require(bool, const Values&...) -> require<Values...>;

[[noreturn]] void fail_scenario(std::string_view values, std::source_location location);

template <class... Values>
require<Values...>::require(bool condition, const Values&... values, std::source_location location) {
  if (!condition) fail_scenario((std::string{} + ... + fmt::format(" {}", values)), location);
}

using Counter = std::atomic<std::uint64_t>;
extern const std::size_t page_size;

/// `mount_index` is taken modulo 2, so the indexes of workers alternate between the mounts.
[[nodiscard]] std::string get_path(std::size_t mount_index, const std::string& name = "file");
int open_file(std::size_t mount_index, int flags = O_RDWR, const std::string& name = "file");
void create_file(std::size_t size, const std::string& name = "file");
std::size_t get_size(int descriptor);
std::string read_file(std::size_t mount_index, const std::string& name = "file");
ssize_t write_with_flags(int descriptor, std::string_view bytes, off_t offset, int flags);

enum class ReadMethod : std::uint8_t { read, sendfile, io_uring, mapping };
/// Returns up to `length` bytes. Only ReadMethod::mapping calls fstat.
[[nodiscard]] std::string read_range(ReadMethod method, int descriptor, std::size_t offset,
                                     std::size_t length);

template <class Element = char>
Element* map_file(int descriptor, std::size_t length, int protection = PROT_READ | PROT_WRITE) {
  void* address =
      ::mmap(nullptr, length, protection, MAP_SHARED | (descriptor < 0 ? MAP_ANONYMOUS : 0), descriptor, 0);
  require(address != MAP_FAILED);
  return static_cast<Element*>(address);
}

/// Returns zeroed counters that child processes share, outside the mounts.
template <std::size_t Count>
std::array<Counter, Count>& allocate_counters() {
  return *map_file<std::array<Counter, Count>>(-1, sizeof(std::array<Counter, Count>));
}

pid_t start_process(const std::function<void()>& function);
/// Returns the status of waitpid.
int wait_for_process(pid_t process_id);
/// Restricts this process and its children to one core, so that their calls are preempted.
void pin_to_current_core();

/// Child processes that run for Settings::duration.
class ProcessGroup {
 public:
  /// Each process gets `true` at least a few times, however slow the mounts are.
  [[nodiscard]] bool should_continue();
  void start_workers(std::size_t count, const std::function<void(std::size_t)>& function);
  /// Starts processes whose stats, lookups, writebacks and evictions race with the workers, on both mounts.
  void start_interference();
  /// The first failure ends all workers, and this process.
  void wait_for_workers();

 private:
  const TimePoint deadline_ = BootClock::now() + get_settings().duration;
  int iteration_count_ = 0;
  std::vector<pid_t> process_ids_;
};

}  // namespace fieldlock::page_scenarios
