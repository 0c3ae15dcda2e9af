#pragma once

#include <limits>
#include <string>
#include <vector>

#include "timing/drivers.h"

namespace fieldlock::timing {

/// One operation, which runs for every index before the next step starts.
struct Step {
  std::string name;
  RequestFactory make_request;
  Status expected_status = Status::ok;
  /// Bounds the calls of a step that no later step depends on, and whose replies are large.
  std::size_t max_call_count = std::numeric_limits<std::size_t>::max();
};

/// Timed calls, and the tree that they need. Together, the steps leave the tree as they found it.
struct Input {
  std::string name;
  std::vector<Calls> setup;
  std::vector<Step> steps;
  Credentials credentials;
  std::size_t max_call_count = std::numeric_limits<std::size_t>::max();
  /// Subcommands that are timed once, after the steps.
  std::vector<std::vector<std::string>> commands;
};

/// Input NAME uses the directory `root`/NAME, which must exist before its setup. `entry_count` is the size of
/// the large directory, and scales the other large inputs.
[[nodiscard]] std::vector<Input> make_inputs(const std::string& root, std::size_t entry_count);

}  // namespace fieldlock::timing
