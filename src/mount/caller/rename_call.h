#pragma once

#include <string>
#include <string_view>

#include "fieldlock/types.h"

namespace fieldlock::mount {

/// The arguments of a rename, which its lookup requests do not show.
struct RenameCall {
  std::string source_path;
  std::string target_path;
  bool is_exchange = false;
  bool is_no_replace = false;

  /// Returns whether a lookup of `target_name` in this call, directly after its thread's lookup of
  /// `source_name`, can only be that of the last component of `target_path`. Both have found an inode of
  /// `type`.
  [[nodiscard]] bool is_target_lookup(std::string_view source_name, std::string_view target_name,
                                      FileType type) const;
};

}  // namespace fieldlock::mount
