// Measures the cost of making one journal batch durable. See journal/journal-writes.md.

#include <fcntl.h>
#include <fmt/core.h>

#include <filesystem>
#include <span>
#include <string>

#include "common/base/check.h"
#include "process_usage.h"
#include "server/storage/posix_file.h"
#include "server/storage/segment_format.h"

namespace fieldlock {
namespace {

void measure_syncs(const std::filesystem::path& path, std::string_view label, int flags,
                   std::size_t batch_size) {
  constexpr std::size_t file_size = std::size_t{32} << 20U;
  constexpr std::size_t sync_count = 1000;
  BlockBuffer blocks;
  const PosixFile file{path, O_WRONLY | O_CREAT | O_EXCL | flags};
  std::filesystem::remove(path);
  blocks.assign({}, std::string(file_size, '\0'));
  file.write_at(0, blocks.get_bytes());
  file.sync_data();
  blocks.assign({}, std::string(batch_size, 'b'));
  const double start_cpu_us = read_clock_us(CLOCK_THREAD_CPUTIME_ID);
  const double start_us = read_clock_us(CLOCK_MONOTONIC);
  for (std::size_t index = 0; index < sync_count; ++index) {
    file.write_at(index * batch_size % file_size, blocks.get_bytes());
    if ((flags & O_DSYNC) == 0) file.sync_data();
  }
  fmt::print("{} {} cpu_us={:.1f} latency_us={:.0f}\n", label, batch_size,
             (read_clock_us(CLOCK_THREAD_CPUTIME_ID) - start_cpu_us) / sync_count,
             (read_clock_us(CLOCK_MONOTONIC) - start_us) / sync_count);
}

}  // namespace
}  // namespace fieldlock

int main(int argument_count, char** arguments) {
  fieldlock::check(argument_count == 2, "usage: journal_sync NEW_FILE");
  const std::filesystem::path path = std::span{arguments, 2}[1];
  for (const std::size_t batch_size : {4096, 32768}) {
    fieldlock::measure_syncs(path, "buffered+fdatasync", 0, batch_size);
    fieldlock::measure_syncs(path, "direct+fdatasync", O_DIRECT, batch_size);
    fieldlock::measure_syncs(path, "direct+dsync", O_DIRECT | O_DSYNC, batch_size);
  }
}
