#pragma once

#include <cstdint>
#include <functional>

#include "bench/histogram.h"
#include "bench/process.h"
#include "fieldlock/client.h"
#include "fill/file_set.h"

namespace fieldlock::fill {

struct CreationOptions {
  std::uint64_t first_directory_index = 0;  ///< Earlier directories exist already.
  bench::Process process;
  std::uint32_t writer_count = 256;  ///< Directories that are filled at once.
  std::uint32_t calls_per_writer = 16;
  /// Called every few seconds with the number of files that this process has created.
  std::function<void(std::uint64_t)> report_progress = [](std::uint64_t /*file_count*/) {};
};

/// Creates this process's share of `files`, and returns the latencies of the creates. Throws if a call fails.
bench::Histogram create_files(const Cluster& cluster, const FileSet& files, const CreationOptions& options);

}  // namespace fieldlock::fill
