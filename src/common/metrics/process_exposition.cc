#include "common/metrics/process_exposition.h"

#include <sys/resource.h>
#include <unistd.h>

#include <ctime>
#include <fstream>

namespace fieldlock {
namespace {

/// Sums `measure` over the entries below `directory`. Entries may vanish meanwhile.
template <class Iterator>
std::uintmax_t sum_entries(const std::filesystem::path& directory, auto measure) {
  std::uintmax_t sum = 0;
  std::error_code error;
  for (Iterator entry{directory, error}; !error && entry != Iterator{}; entry.increment(error))
    sum += measure(*entry);
  return sum;
}

std::uintmax_t sum_file_sizes(const std::filesystem::path& directory) {
  return sum_entries<std::filesystem::recursive_directory_iterator>(directory, [](const auto& entry) {
    std::error_code error;
    const std::uintmax_t size = entry.file_size(error);
    return error ? 0 : size;
  });
}

}  // namespace

Duration read_cpu_time(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return (time.tv_sec * 1s) + (time.tv_nsec * 1ns);
}

void write_process_metrics(ExpositionWriter& writer, std::int64_t start_time_ns) {
  std::int64_t virtual_page_count = 0;
  std::int64_t resident_page_count = 0;
  std::ifstream{"/proc/self/statm"} >> virtual_page_count >> resident_page_count;
  rlimit descriptor_limit{};
  getrlimit(RLIMIT_NOFILE, &descriptor_limit);
  writer.write_gauge("process_start_time_seconds", "Start time since the Unix epoch.",
                     convert_to_seconds(Duration{start_time_ns}));
  writer.write_counter("process_cpu_seconds_total", "Processor time of all threads.",
                       convert_to_seconds(read_cpu_time(CLOCK_PROCESS_CPUTIME_ID)));
  writer.write_gauge("process_resident_memory_bytes", "Resident memory.",
                     resident_page_count * getpagesize());
  writer.write_gauge("process_open_fds", "Open descriptors.",
                     sum_entries<std::filesystem::directory_iterator>(
                         "/proc/self/fd", [](const auto& /*entry*/) { return 1U; }));
  writer.write_gauge("process_max_fds", "Limit of open descriptors.", descriptor_limit.rlim_cur);
}

void write_disk_metrics(ExpositionWriter& writer, const std::filesystem::path& data_directory) {
  writer.write_gauge("fieldlock_store_size_bytes", "Size of the store's files.",
                     sum_file_sizes(data_directory / "store"));
  writer.write_gauge("fieldlock_journal_size_bytes", "Size of the journal's files.",
                     sum_file_sizes(data_directory / "journal"));
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(data_directory, error);
  if (error) return;
  writer.write_gauge("fieldlock_disk_available_bytes", "Free space in the data directory's file system.",
                     space.available);
  writer.write_gauge("fieldlock_disk_capacity_bytes", "Size of the data directory's file system.",
                     space.capacity);
}

}  // namespace fieldlock
