#pragma once

#include <filesystem>

#include "common/metrics/exposition_writer.h"

namespace fieldlock {

/// Returns the processor time of CLOCK_THREAD_CPUTIME_ID or CLOCK_PROCESS_CPUTIME_ID.
[[nodiscard]] Duration read_cpu_time(clockid_t clock);

/// Writes the usual process_* metrics.
void write_process_metrics(ExpositionWriter& writer, std::int64_t start_time_ns);
/// It may block on the disk.
void write_disk_metrics(ExpositionWriter& writer, const std::filesystem::path& data_directory);

}  // namespace fieldlock
