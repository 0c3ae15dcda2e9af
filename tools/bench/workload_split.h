#pragma once

// Divides a workload among processes. Each inode has one process that writes it: process 0 for directories
// and preloaded files, and its creator for any other file.

#include <optional>
#include <string>

#include "bench/inode_versions.h"
#include "bench/process.h"
#include "bench/workload.h"

namespace fieldlock::bench {

/// The fields that jobs write on inodes that they did not create.
struct SharedWrites {
  FieldSet directory_fields;
  FieldSet preloaded_file_fields;
};

[[nodiscard]] SharedWrites find_shared_writes(const ActorSpec& actor, std::size_t directory_index);

/// Returns why `workload` cannot run in several processes, or nothing.
[[nodiscard]] std::optional<std::string> find_split_error(const Workload& workload);

/// Returns `workload` with the sessions and rates of `process`, and a seed of its own. A group may be left
/// without sessions.
[[nodiscard]] Workload get_process_workload(Workload workload, Process process);

}  // namespace fieldlock::bench
