#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

namespace fieldlock {

enum class RepairKind : std::uint8_t {
  dropped_name,         ///< Its inode is absent, or its directory has another name.
  changed_link_count,   ///< The file has more or fewer names than its inode recorded.
  orphan,               ///< The inode had no name that the root leads to, and has got one.
  recreated_directory,  ///< Its names remain, but its owner, mode and xattrs are lost.
};

/// A change by which a recovery has made the rows of different shards agree.
struct Repair {
  RepairKind kind = RepairKind::dropped_name;
  std::string path;
};

[[nodiscard]] inline std::string_view get_repair_name(RepairKind kind) {
  constexpr std::array names{"dropped_name", "changed_link_count", "orphan", "recreated_directory"};
  return names.at(std::to_underlying(kind));
}

}  // namespace fieldlock
