#pragma once

#include "history/execution.h"
#include "history/search_limits.h"

namespace fieldlock::history {

/// All executions of one call against the current model.
struct Evaluation {
  std::vector<Trace> explanations;      ///< The executions that give the recorded result.
  Trace closest_failure;                ///< Of the others, the one that read the most.
  std::vector<Register*> sources;       ///< Every register that any execution read.
  bool is_complete = true;              ///< False if the executions could not be enumerated.
  bool has_all_reads = true;            ///< False with ExecutionInput::merges_walks.
  double unmerged_execution_count = 0;  ///< The executions that the search would take without merged walks.

  /// Returns the reads that all explanations make, each with the versions that any of them sees.
  [[nodiscard]] std::vector<Observation> find_certain_observations() const;
  /// Returns the inode that all explanations address; zero if they differ.
  [[nodiscard]] InodeId find_subject() const;
};

/// Enumerates the executions. Where they are too many, it first stops tracking the files that they move, and
/// then merges path walks.
[[nodiscard]] Evaluation evaluate(Model& model, const ExecutionInput& input, SearchLimits& limits);

}  // namespace fieldlock::history
