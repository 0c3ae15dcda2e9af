#pragma once

// Path resolution as in Linux. Each step is a separate read, no earlier than the previous step of the
// execution. An absent result means that the execution ended.

#include <optional>

#include "history/execution.h"

namespace fieldlock::history {

struct Entry {
  InodeId directory{};
  std::string_view name;  ///< Empty if the path is the root or a handle.
  bool has_trailing_slash = false;

  [[nodiscard]] bool has_plain_name() const { return !name.empty() && name != "." && name != ".."; }
};

/// Resolves all components but the last, and checks the search permission for the last.
std::optional<Entry> resolve_parent(Execution& execution, const Location& location);

/// Resolves all components, and makes the inode the subject of the trace.
std::optional<InodeId> resolve_inode(Execution& execution, const Location& location, bool follow);

}  // namespace fieldlock::history
