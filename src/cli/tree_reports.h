#pragma once

// The recursive commands that only read.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "cli/invocation.h"

namespace fieldlock::cli {

struct LsArguments {
  std::vector<std::string> paths;
  bool is_long = false;
  bool is_recursive = false;
  bool is_sorted = true;
  bool is_quiet = false;
};

struct DuArguments {
  std::vector<std::string> paths;
  std::optional<std::uint32_t> max_depth;
  bool is_sorted = true;
  bool is_quiet = false;
};

/// Both return the exit code.
[[nodiscard]] int run_ls(const LsArguments& arguments, const Invocation& invocation);
[[nodiscard]] int run_du(const DuArguments& arguments, const Invocation& invocation);

}  // namespace fieldlock::cli
