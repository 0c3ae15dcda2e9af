#pragma once

#include <string>
#include <string_view>

namespace fieldlock {

/// Returns a random hidden path beside `final_path`, for a file that will be renamed to that. Both names are
/// on one shard, so the rename is one commit there, and the inode stays beside its name. That does not hold
/// in the root directory, or if the last component has more than 233 bytes.
[[nodiscard]] std::string make_temporary_path(std::string_view final_path);

}  // namespace fieldlock
