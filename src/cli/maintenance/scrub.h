#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/maintenance/maintenance_session.h"

namespace fieldlock {

struct ReplicaId {
  ShardId shard{};
  ServerId server{};
  auto operator<=>(const ReplicaId&) const = default;
};

struct ScrubProblem {
  std::string kind;  ///< A stable identifier, listed in docs/guide/maintenance.md.
  std::optional<InodeId> inode;
  std::optional<std::string> path;
  std::optional<ReplicaId> replica;
  std::string message;  ///< Holds no text that a user chose.
};

struct ScrubReport {
  RecursiveTotals totals;  ///< Of the whole tree, as recounted.
  std::vector<ScrubProblem> problems;
  bool has_more_problems = false;
  std::uint64_t compared_replica_count = 0;
  std::vector<ReplicaId> skipped_replicas;  ///< Down, or behind the cut.
  /// What the cut caught in progress.
  std::uint64_t decided_transaction_count = 0;
  std::uint64_t unreported_part_count = 0;
  Duration longest_pause{};
  /// Set by verify_objects.
  std::uint64_t verified_object_count = 0;
  std::uint64_t verified_byte_count = 0;
};

inline constexpr std::size_t max_problem_count = 1000;

/// Checks the namespace and compares the replicas, at one cut. It changes nothing.
Task<OrError<ScrubReport>> scrub_cluster(MaintenanceSession& session);

}  // namespace fieldlock
