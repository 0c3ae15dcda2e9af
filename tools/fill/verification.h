#pragma once

#include <cstdint>

#include "bench/histogram.h"
#include "fieldlock/client.h"
#include "fill/file_set.h"

namespace fieldlock::fill {

struct SampleOptions {
  Duration duration = 5s;
  std::uint32_t session_count = 1;  ///< Each has one call in flight.
  std::uint64_t seed = 0;
};

struct SampleLatencies {
  bench::Histogram stat_directory;  ///< By path.
  bench::Histogram stat_file;       ///< By the directory's handle and a name.
  bench::Histogram create;
  bench::Histogram unlink;
};

/// Waits up to `timeout` until the root's recursive totals equal the size of `files`. Throws otherwise.
void verify_totals(const Cluster& cluster, const FileSet& files, Duration timeout);

/// Checks random directories and files, and creates and unlinks a file in each of those directories. Throws
/// if a call fails or an answer is wrong.
SampleLatencies verify_samples(const Cluster& cluster, const FileSet& files, const SampleOptions& options);

}  // namespace fieldlock::fill
